# A fleet that browses

## Problem

32,000 slow agents that also listed directories, took diffs and polled receipts collapsed the default cluster at 11,000 saves/s, with a p99 of 40 s.
`bench --profile fleet` now offers that load. With the servers on two cores of a very busy machine, 4,000 agents at 1,400 saves/s reproduced it: 84% of the receipt queries and 41% of the listings had no response after 15 s.

## Causes

1. [Diffs and listings](scans.md) cost far more than their results, and filled the indexers' two bulk permits.
2. A receipt needs its change's block from a resolver. That was a bulk call, and in the default cluster the resolver is the indexer. So each receipt waited behind all diffs, holding one of eight permits,
   while its client asked again every 50 ms or more. An outcome with a deferred winner took the same path. Up to 16 positions are now a point read with permits of its own.
   The resolver omits a block that is large or only in the archive, and the reader then asks in bulk; so a point read never waits for the archive either.
3. Every HTTP listing and diff asked for the hashes at its position, and so for a block, only to discard them.
4. At a gateway a listing reserved 25 MiB from 8 groups on, in the budget of archives and diffs: ten at a time. Listings now have pages of an eighth, and their own budget.
5. A cancelled wait for a position searched all waiters under a mutex. They are now a heap, and an advance without waiters takes no lock. Its gain was not measured by itself.

## Results

The default cluster and the generator shared four cores of a shared machine: 4,000 Go agents, 300,000 files of 256 bytes, and 12 s, with one of the two indexers killed after 6.
Old and new alternated, and every run verified. Cells are p99s in ms. The last two columns have 500,000 files and saturate the cores.

| | 1,400 saves/s: before | after | 1,900: before | after |
| --- | --- | --- | --- | --- |
| save | 227, 225, 170 | 131, 217, 348 | 877 | 893 |
| receipt | 2,490, 1,016, 3,801 | 85, 127, 103 | 9,044 | 639 |
| listing | 2,130, 762, 2,687 | 74, 120, 128 | 9,830 | 999 |
| diff | 2,294, 1,442, 3,146 | 195, 154, 340 | 10,224 | 2,916 |
| search | 13,167, 8,588, 5,351 | 2,629, 1,726, 5,522 | 16,994 | 16,472 |
| indexers' CPU for a save, µs | 983, 881, 954 | 799, 683, 728 | 1,244 | 993 |

Over HTTP through two proxies, at 700 saves/s with an indexer killed, one run had a p99 of 101 ms for saves, 77 for receipts, 53 for listings and 213 for diffs.
Searches stay slow: these short runs include the first load of the search index. The full size was not run.

## The profile

- The replay has no content, so it cannot prove a search complete. Each search looks for the random stamp of a file that it has just read, and must find that version.
- A diff is right if the files that it omits have the same sum of fingerprints at both positions. That needs two numbers for each diff, and no memory for its paths.
- Agents share HTTP connections, because one process cannot hold 50,000. So the profile does not show an idle agent's connection at a proxy.

## After the loss of an indexer on 100 servers

[That run](where-the-time-goes.md#the-fleet-on-the-same-cluster) had diffs of 56 s, and few searches finished. One smaller run looked for a simple cause, found none, and changed nothing.
It had two groups of three indexers on two shared cores, 400,000 files, 2,000 Go agents, 1,000 saves/s and 3 searches/s for 30 s. One indexer was killed after 10 s, and the run verified.

| p99, s | Save | Listing | Diff | Search |
| --- | --- | --- | --- | --- |
| with the indexers' cores 94% busy | 0.8 | 0.7 | 1.5 | 19; the median was 7.7 |

So the searches reproduced, and the backlog of diffs did not. The indexers' samples were searches 13%, reads of files 9%, the archive's rewrite 8%, listings 8% and diffs 8%.

- **No call waits for the dead member,** by the code: an attempt on a link that is down is hedged at once, outside the retry budget.
- **The backlog of diffs follows from the admission rule,** by calculation. While point reads have a backlog, one bulk call starts for 32 of them.
  Each surviving member on 100 servers received about 2,700 point calls a second, which allows 85 bulk calls, and its share of the diffs alone was 100. Most of those point calls were listings.
  A larger share for diffs would take it from the saves' reads. The fix is [fewer calls for a listing](scans.md#the-listings-target-of-300-µs-is-not-met).
- **Searches are charged for their waits.** Their budget is an eighth of the processors, but counts wall time, which includes each yield to other goroutines.
  The indexers were charged about 0.25 cores each, the whole budget, while searches had 0.05 cores of samples. Five processes on two cores exaggerate that ratio.
  A cold tree must be read once, so a busy indexer warms up several times slower than planned. Charging processor time would fix that, but would also take more from the saves of a saturated indexer; it was not built.
- **Each member loaded far more of the index than its own ranges:** 52 to 62 MB, also in the intact group, where a third of the paths need about 10 MB without filters.
  The likely cause is that a page leaves its preferred member for 2 s after any bulk call on that link was overtaken.

[Batches of listings](listing-batches.md) and [the shares of diffs and searches](bulk-beside-backlog.md) followed from these.

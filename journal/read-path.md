# Bulk reads: ordered batches, a budget that nobody waits for, bounded decoding

## Problem

A build must list and read 50,000 files in 1 s, 200 builds must reach 200,000 files/s, and neither a
slow reader nor many fast ones may hold up saves. All figures are from `cutlog dev` on a 32-core machine
that other work kept at a load average of 22 to 46, so only alternating pairs are comparable. Files are
4 KiB of source, one record each, and the cache is off.

## First version

Batches of 512 files, 16 ahead of the consumer.

| Operation | Time |
| --- | --- |
| Go: list 50,000 files | 76 ms |
| Go: list and read them | 232, 263 ms |
| Go: read 5,000 files of 55 KB, chains of 0 to 12 | 297 ms |
| Go: point read | p50 1.5 ms, p99 2.8 ms |
| HTTP: `/v1/tree`, `/v1/archive` of the 50,000 | 117 ms, 353 ms |
| HTTP: point read at the head | p50 2.6 ms, p99 4.5 ms |
| CLI: `ls`, `archive` of the 50,000; `head`; `cat` of 100 MiB | 120, 309, 18, 379 ms |

A file costs the client 31 to 41 µs, the log servers 10 µs and the indexers 2.5 µs. In the client's profile, zstd
takes 61% and SHA-256 11%, so little is left to gain outside the decompressor.

## Changes, each by itself

**Pooled decoders.** One shared zstd decoder hands out its workers through a channel, on which thousands
of goroutines queued. With 200 builds, in thousands of files/s: shared 205, 186, 221; `sync.Pool` 237, 247, 240.

**Bounded decoding.** I expected the Go scheduler to be fair enough. It is not: with 200 builds, saves from the
same process waited behind the runnable decoders. A gateway that serves archives and saves has that mix. Now at most
half the cores plus one decode batches, and single reads bypass the limit. With
`cutlog bench --agents 500 --files 50000 --file-size 4096 --rate 10000 --duration 4s --builds 200 --build-files 5000`:

| | Outcome p50, ms | Outcome p99, ms | Thousands of files/s |
| --- | --- | --- | --- |
| unbounded | 401, 242, 356 | 1,229, 918, 901 | 629, 514, 423 |
| bounded | 12, 18, 15 | 174, 287, 160 | 450, 325, 352 |

The limit costs 17 to 37% of the read throughput, which stays above the target.

**Not met here.** With one build in place of 200, outcome p99 was 22 ms, so 200 unthrottled builds on the
servers' own cores do far more than double it. In that run a build of 50,000 files took 203 ms at p50 and 290 ms at
most, and point reads had a p99 of 15.6 ms against the target of 5 ms. An earlier run at a load average of 62 gave 717 ms and 44 ms.

## Memory

A limit per stream alone grows with the number of streams, and a shared limit that streams wait for lets
stalled consumers block the rest. So each stream owns one batch, and takes more from a shared 256 MiB only if it is free.

## The cache

Callers get copies, because an edit in place would corrupt a delta base, and deltas from it could never be
decoded. Filling the cache raised the client's CPU from about 40 to 50 µs per file in one run. `DisableCache` avoids that and up to
256 MiB, for programs that read each file once. It is off by default because saves then lose their bases.

## Builds and point reads on a large cluster, in d47d5f4

Written and measured in d47d5f4, which was never released. **Its read-ahead is not in the product,** which has the row marked *before*: [four cursors for each group](client-cpu.md#round-trips-of-a-scan), without queues. [The port](archive-port.md) left out the speed work.

### A build on 42 groups

On 200 servers a build of 50,000 files took 1.8 s at the median, and 2.5 s in a burst. The aim was half. **It was not reached, because the likely limit is the link of the build's machine.**

One machine with 126 indexers and TLS gave these parts. Other work kept its load average between 70 and 600, so the times are CPU times, and only the first series has a usable wall time.

| Part | Measured | As a bound |
| --- | --- | --- |
| Bytes received, for 625 to 660 MB of files | 232 MB at 0.8 deltas a file; 287 MB at 2.1 | 1.5 to 1.9 s at 150 MB/s |
| Of those 287 MB | whole files 205, deltas 63, paths 3.6; the rest is files above 1 MiB and entries | |
| The client's CPU | 3.9 s: zstd 31%, SHA-256 11% and the consumer's own 12%, S2 9%, the transport 10% | 0.5 s on 8 cores |
| The consumer, which hashes each file on one goroutine | 0.52 s, of a build of 0.62 s | 0.5 s |
| The indexers' handlers | 0.7 ms a page. The store's benchmark takes 10 µs a file. | 0.02 s for each group |
| Round trips | 1,250 pages, about 8 in sequence; about 21 files above 1 MiB | see the model |

On 100 servers, builds of 25,000 files received 96 to 122 MB in 0.71 to 0.80 s, or about 150 MB/s, on machines that were 20% busy. The median indexer's bulk queue had a p99 of 0.12 ms, and its point reads' 0.89 ms.
The same rate, less 19 and 57 MB/s for four followers, also predicts both times on 200 servers. The link's capacity itself was not measured.
On an otherwise quiet cluster, with a tree of 200,000 files, the same kind of machine later took only 0.78 s for 50,000 files. So 150 MB/s is no fixed limit, and the cause of the difference is unknown.

#### Read-ahead

To separate the link from slow responses, the real merge ran in virtual time against 42 stub groups, with 276 MB, one FIFO link and a model of the batch queue.
Responses were log-normal (σ = 1.25), with their tail cut by a hedge. Cells are the median of 5 builds, in ms, on links of 150 and 1,000 MB/s.

| Cursors for a group, queued pages, batches | Median response 4 ms | 10 ms | 25 ms | 11 ms, and one group 80 ms more |
| --- | --- | --- | --- | --- |
| 4, 0, 16 (before) | 1,929; 851 | 2,094; 1,360 | 3,591; 3,037 | 2,237; 1,747 |
| 4, 0, 48 | 1,938; 753 | 1,966; 1,285 | 3,293; 2,839 | 2,183; 1,559 |
| 1, 6, 16 | 1,937; 768 | 2,021; 1,147 | 2,809; 2,568 | 3,015; 2,873 |
| 3, 2, 48 | 1,973; 662 | 2,004; 825 | 2,330; 1,800 | 2,059; 1,176 |
| 2, 4, 16 | 2,045; 754 | 2,129; 973 | 2,530; 1,812 | 2,383; 1,674 |
| **2, 4, 48** | 1,947; 620 | 1,996; 872 | 2,248; 1,760 | 2,334; 1,658 |

One page ahead was not enough: all cursors run out together, so each round took as long as the slowest of 168 responses. Queues remove that, and gain nothing where the link is the limit.
More batches hide the round trips for large files. Three cursors are better with one slow group, but keep half as much again in flight, and a follower waits behind that.
One cursor would need no splitting code, and loses most with a slow group. A scan's pages may now take 96 MiB instead of 64.

#### Fewer bytes, not built

| Option | Gain | Cost |
| --- | --- | --- |
| zstd's default level for files from 8 KiB | 6.4% of those, 4% of a build | 1.9 times the compression CPU of each whole file |
| that level for smaller files, in place of S2 | 2% of a build | the save path left zstd there for its CPU |
| Paths coded from the one before, and no locators | 1.5%, calculated | another entry format |
| Shorter chains | at most 22% | by its table, three members then spend more on whole copies than they save in sending |

### Point reads

Three indexers and 18 shards on the same busy machine, at 500 saves/s on 50,000 files, which is the campaign's steady rate for each file. One run.

- A response has 16.5 KB, as on 100 servers, so at 10 ns a byte the network takes 165 µs. The store takes 36 µs for an uncached read of 27 KB in 26 parts.
- The handler is 22% of the process, and writing to sockets 15%. On 100 servers the process is 0.46 of the 1.14 busy cores. So a free handler would save 9% of the machine, and nothing was changed.
- **3.2% of the reads fetch from the logs,** or one for every 14 saves. A run at the burst's rate overloaded the machine, so that share is unknown. Such a fetch could take its shard's queued puts along and postpone the next pull; that was not built.
- A page occupies a processor for about 0.7 ms, and ends after 3. The machine was too busy to measure stalls. By reading the code, no lock of the store is held during I/O.

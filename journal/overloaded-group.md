# One overloaded group of indexers

## Problem

On 100 servers a burst held 58,000 saves/s for 15 s. Then one group of 20, with a member that had lost 40% of its CPU to the hypervisor, saturated.
It stayed so for 75 s after the load had fallen to 20,000/s, while the median indexer was 63% busy. Its members each received 5,600 messages a second, against a median of 1,950.

**The first guess, that every read was hedged to all three members, was wrong.** The group answered 88% of what it received, with responses of 8 KB against 19, and clients cancelled 4% of their reads.
The extra requests were mostly real. An edit of several files waits 3 s for one of them, and the others go stale meanwhile. It loses, is redone, and waits again.
Such edits almost never apply, so they accumulate in every agent, and each of them reads from the slow group. Conflicts rose from 8% to 44%, and reads from 2.2 to 3.5 a save.

## A model

A throwaway discrete-event model had 4,000 agents with 16 edits each, the campaign's mix, 20 groups, and turns between clients. One group had 73% of the others' capacity. Single runs, with a burst of 30 s:

| Order at an indexer | Outcomes/s | Applied/s | p99, s | Recovery, s |
| --- | --- | --- | --- | --- |
| no slow group | 59,982 | 46,951 | 0.2 | 0 |
| clients take turns (before) | 53,278 | 39,218 | 27.2 | 47 |
| the same, newest first within a client | 56,414 | 42,173 | 15.8 | 35 |
| **a read after a conflict passes; one for each that took its turn** | 59,533 | 45,847 | 1.7 | 4 |
| the same, two for each | 59,376 | 45,607 | 2.5 | 5 |
| the same, four for each | 59,343 | 45,632 | 3.4 | 6 |

An edit then loses once to the queue, and its second attempt has a normal window. Newest first over all clients would shorten the window too, but starves the oldest reads for the whole overload.

## Changes

1. A read of a cached file, and every read of a rebase or a repeated update, [passes the backlog](../internal/rpc/admission/doc.go).
   At first passing reads had strict priority. All clients' initial credit then delayed other calls by seconds (head queries: p99 5.7 s), so every third start is now a normal turn.
2. A node is suspect only if another overtook it in under half its time. In a late group each loser was suspect, was hedged free of the budget after 20 ms, and stayed silent because its calls were cancelled.
   The small cluster below cancels 2 to 3% of its reads either way, so this gain is not measured.
3. The read after a conflict receives only deltas. The documents already said so, but [that change](delta-bases.md#a-client-that-is-short-of-processor-time) had not been released, and a small cache evicted the base first.
   Its gain there was 53 to 25 KB for an outcome. The generator's agents also no longer share one process's limit on bases; on 100 servers their saves had grown from 2.9 to 5.3 KB.
4. A read copies content into reused buffers. Those copies were 37% of an indexer's allocations.

## Real processes

Three groups, of which one slept 50 ms in each read of content, holding its permit. Busy loops, tried first, made the capacity vary more than the variants did.
100 agents offered 130 saves/s, and a burst of 18 s. Two clusters ran at once on the same four cores of a shared machine; on two cores each, the pair of cores decided the result. Every run verified.

| Burst of 470/s, three runs | Before | After |
| --- | --- | --- |
| applied/s in the burst | 318, 324, 324 | 317, 325, 329 |
| applied/s in the 8 s after it | 170, 151, 163 | 221, 194, 208 |
| median save after it, ms | 1,786, 1,049, 1,442 | 131, 137, 128 |
| p99 after it, s | 11.4, 9.8, 10.5 | 9.2, 8.7, 8.8 |

The p99 is that of the fastest agents, whose own backlog takes turns with everybody else. With three groups most edits touch the slow one anyway, so the burst gains nothing here.
With `--rebase` and a burst of 400/s, marking the rebase's reads took the edits that applied within 1 s from 80% and 81% to 87% and 85%.

## The collapse of the scaled campaign with `--rebase`

It was reproduced with the servers on two cores and the generator on two, at 300 and then 1,000 saves/s: 29% within 1 s, and no recovery until the load ended.
**The generator was saturated, not the servers.** It used 1.8 cores, or 4,500 µs for a save against 2,200 without overload. Merges were a fifth of its and the indexers' samples, and `linediff.newMergeSide` most of that.
Its run queue lies between each read and its save, so a late generator loses more conflicts, and has more to merge. Real agents do not share a processor, but many in one saturated process would do the same. [This is not fixed](saturated-client.md#with---rebase).

## Where an indexer's time goes

On 100 servers in the burst: handlers of reads 30%, writing to sockets 20%, reading from them 16%, the collector 10%, pulling content 4%, appending rows 4%, shortening chains 3%.
In the handler, opening Pebble's iterators is 6%, and reading blocks 5%. With a memory table in the processor's cache a read of 26 KB takes 12 µs; there it took about 60, so most of it is presumably cache and TLB misses.
No single function is large. What remains is fewer reads and bytes, or batches of them through a proxy.

On one machine, in 10 s that contained a rewrite of the archive, that took 23% of the indexers, half of it in writing files. The 13 KB on disk for a save are three members' copies of a 2.9 KB record, their rows, whole copies and merges.
That was not reduced. A short run on one machine shows more, because its first checkpoint writes the whole tree into a directory: 11.7 KB a save, against 3.6 with `--archive none`.
Untried: reusing iterators, and huge pages for the heap.

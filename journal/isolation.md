# Keeping builds and large saves from delaying other agents

## Problem

Under write load, 200 builds gave a save p99 of 160 to 287 ms, point reads had a p99 of 11 to 34 ms, and a 100 MiB save stalled its process for 700 ms.
Those runs had the readers inside the saving process, on a machine with a load average of 20 to 60.

`scripts/bench-isolation.sh` gives the servers, the agents and the side load their own processes and cores. All end-to-end figures below are from an
otherwise idle 32-core virtual machine. Unless it says otherwise, each intermediate step was run **once**, not in alternating triples, so only large differences count.
The current three runs are in [docs/performance-reads.md](../docs/performance-reads.md).

## Most of it was the measurement

| Step | Outcome p99 alone, ms | With 200 builds | Point read p99 |
| --- | --- | --- | --- |
| Separate processes, 4 cores for the agents | 86 | 102 | 3.0 |
| 6 cores, the first second excluded, the machine's memory touched beforehand | 23.6 | 27.6 | 3.1 |
| The generator collects garbage early | 15.1, 15.9 | 22.8 | 3.3 |
| Its heap is touched before the load; fewer sending goroutines; the periodic stalls of `save-path.md` removed | 6.1 to 7.1 | 11.4 to 16.6 | 2.9 to 3.7 |

So point reads and one build met their targets with no change to the read path. I had planned admission limits and a lower thread priority
for bulk reads, and built neither: the slots of that time (4 batches for a log server, half the processors for an indexer) hold the ratio near 2.
The reader processes' 10 cores limit the 200 builds in this setup, so readers on many machines may push the servers harder. That was not measured.

## The generator's garbage collections

At 60,000 saves/s, every fault showed an acknowledgement of 80 to 150 ms, even the kill of an indexer, which acknowledgements do not involve. The timeline had
its spikes exactly at the generator's collections: `gctrace` showed a mark phase of 46 ms with 708 ms of assists, started 15 MB before a goal of 2 GB.
No log server flush took over 32 ms.

- **Starting the collection at two thirds of the way to the goal** cut the assists to 67 to 119 ms. I expected that to end the stalls. It did not: they moved
  with the first collection, and were 55 to 211 ms.
- `GODEBUG=gcshrinkstackoff=1` changed nothing (a mark phase of 50 ms against 47).
- `perf` showed kernel spin locks and TLB shootdowns below `greyobject` and `spanSet.pop`, which I read as first-touch page faults. **Touching the heap and collecting once before
  the load** landed together with the other changes of the table's last row, and was not measured alone. The longest healthy acknowledgement at 60,000/s is now 7 to 11 ms.

## A 100 MiB save in the same process

| Step | Other agents' outcome p99, ms | Longest |
| --- | --- | --- |
| Before | 320 | 379 |
| `codec.Grow` for `slices.Grow`, which clears without preemption | 21.5; but 393 (acknowledgement p99) in a run where a collection met the save | 57; 465 |
| The generator's copy loop yields; early collection | 21.8 | 49 |

The bad run had a mark phase of 364 ms. Copying in 256 KiB pieces is not enough: a loop of `copy` has no call at which to stop, and the
preemption signal nearly always finds it inside `memmove`. It needs `runtime.Gosched`. Whether the second row's good run owes anything to `codec.Grow`, or only to
the timing of its collections, is not known.

## A change of 100,000 operations

| Step | Other agents' outcome p99, ms | Longest |
| --- | --- | --- |
| Before | 86 | 106 |
| Headers above 128 KiB stay out of reports, and eight goroutines apply the change | 46 | 82 |
| With the quieter generator | 25 to 39 | 56 to 73 |

- Its header of about 10 MB went from three replicas to two aggregators, and on to two indexers in the same message as other agents' tails. Now each indexer fetches it. Not measured alone.
- `BenchmarkLargestChange`, alternating on a busy machine: serial 50, 66, 66 ms; eight goroutines, each with its own shards of the file table, 28, 37, 33 ms.

Before that, the profile of `Resolve` had 56% in `probe` and `touch`, and 11% in the table's growth: two passes of cache and TLB misses over random slots, which is memory
latency. I concluded that a ratio of 2 needed speculative resolution before the cut. That was wrong: timers around each step showed that most of the stall was not resolving.

| Step, for each change and indexer | Before, ms | Change | After, ms |
| --- | --- | --- | --- |
| Wait for its own parse, which takes 80 to 260 ms | 0 at the faster indexer; 2 to 80 at the slower | The faster one delays its cut request by its own parse time | under 0.2, in 56 samples |
| Resolve | 18 to 29 | Conflicts are found in parallel; each worker has its operations listed in advance, and prefetches; modes are written by range, not by shard | 10 to 27 |
| Copy the header into the index's queue | 2 to 60 | The index's writer does it | 0.1 |

The last two changes alone left the p99 at 65 ms, against 58 before: the slower indexer's wait decided it. The delay costs the large change itself 100 to 300 ms of about 1.4 s.
`BenchmarkLargestChange`, alternating: 35, 30, 29 ms before, and 18, 19, 21 after.

| Three alternating runs, outcome p99 in ms | Before | After |
| --- | --- | --- |
| no side load | 7.1, 8.3, 8.1 | 8.8, 7.3, 14.1 |
| the change, every 2 s | 32.0, 27.1, 42.0 | 14.0, 24.6, 13.8 |
| 100 MiB saves (below) | 10.8, 13.3, 12.7 | 10.0, 9.7, 13.4 |
| 200 builds (below) | 12.5, 14.5, 13.7 | 13.1, 12.3, 12.2 |

**It is still missed in about one run in three.** Twelve further runs gave 11.3 to 12.5 ms eight times, and 18, 18, 47 and 101; four of them had 16 workers, which gained nothing clear.
Five more, while the host took 1 to 5 cores and with no run alone to compare, gave 69, 20, 14, 22 and 24 ms.

- Resolving is now finding the files (2 to 5 ms), checking them (1 to 2) and applying them (5 to 10): two passes over 100,000 random cache lines, on cores that the other roles share.
- The bad runs have another cause, which I did not identify. A probe caught three stalls of the resolver, of 47, 63 and 118 ms; the two that I placed came about 200 ms after the change, when the index's writer builds its
  batch of over 16 MB. Two of the three were in a cluster's first run, so I suspect first touches of memory that the host has not backed. It is not the collector's pauses (at most 6 ms in the indexers) nor `SetGCPercent` (under 3 ms).
  Ingesting a large change's rows as a table, without the batch, is the next thing to try.

## A 100 MiB save in another process

`dd` of as many bytes to the same disk, in synchronous writes of 1 MiB, raised the p99 as much as the save did (16.0 and 15.9 ms, against 10.5 alone). So the cause was the device's queue.

| Writeback of a large record, one run each | Acknowledgement p99, ms | Outcome p99, ms | Alone, ms |
| --- | --- | --- | --- |
| every 1 MiB | 8.7 | 13.7 | 9.6 |
| **every 256 KiB** | 4.9 | 9.3 | 6.9 |
| and a pause of 1 ms after each | 4.7 | 9.0 | 6.6 |
| every 1 MiB, with a pause of 4 ms | 5.6 | 10.4 | 7.6 |

The baselines differ too much to rank the outcomes, but in the alternating runs above the acknowledgement p99 fell from 6.0, 7.7, 7.4 to 4.5, 5.0, 6.9 ms. A pause added nothing clear.

## 200 builds

Saves alone kept 9 of the servers' 16 cores busy, and the builds raised that to about 14; the threads' time in the run queue tripled (`schedstat`). Part of the rise needs no server at all:
the same builds against a second cluster on the side cores took the acknowledgement p99 from 4.5 to 7.0 ms and the outcome p99 from 9.1 to 11.9, and ten `gzip` processes did about the same. The virtual cores share a host.

In a log server's profile, finding records was 45% of serving them.

| Change | Ratio of the outcome p99 | Verdict |
| --- | --- | --- |
| none | 1.8, 1.4, 2.0 | log servers used 37.5, 31.6, 35.3 s of CPU, against 15 to 16 alone |
| **a cache of records' locations**, alternating with that | 1.7, 1.4, 1.7 | 29.5, 28.7, 29.8 s |
| a 50 ms scheduler slice for reading threads, so that others preempt them | 2.0; with fewer slots 2.6, 1.8 | no gain |
| `SCHED_IDLE` for them | 1.7 | the best median, but a starved thread would hold up its process's collections on a saturated machine |
| one batch slot | 1.7 | 215,000 files/s is too near the target |
| **two batch slots**, once log servers ran on four processors | 1.03, 1.04, against 1.19, 1.25 with four | the same throughput; the host was taking 2 to 4 cores, which flattens every ratio |

## Gaps between the interfaces

| Gap | Cause and change | Before, ms (busy machine) | After (idle machine) |
| --- | --- | --- | --- |
| Python reads 50,000 files | `tarfile` parses and checksums every field; a 30-line reader takes three | 1,699, or 5.5 times HTTP | 259, or 1.0 times |
| `cutlog diff` over 50,000 changes | patches were formatted on one core | 3,378, or 21 times Go's entries | 998, or 9 times |

Left alone: the CLI's 15 ms, of which about 10 are the initializers of many libraries, none above 1.1 ms; Python's objects for a long history; and JSON for a 100 MiB save.

# Keeping builds and large saves from delaying other agents

## Problem

Under write load, 200 builds gave a save p99 of 160 to 287 ms, point reads had a p99 of 11 to 34 ms, and a 100 MiB save stalled its process for 700 ms.
Those runs had the readers inside the saving process, on a machine with a load average of 20 to 60.

`scripts/bench-isolation.sh` gives the servers, the agents and the side load their own processes and cores. All end-to-end figures below are from an
otherwise idle 32-core virtual machine. Each intermediate step was run **once**, not in alternating triples, so only large differences count.
The current three runs are in [docs/performance-reads.md](../docs/performance-reads.md).

## Most of it was the measurement

| Step | Outcome p99 alone, ms | With 200 builds | Point read p99 |
| --- | --- | --- | --- |
| Separate processes, 4 cores for the agents | 86 | 102 | 3.0 |
| 6 cores, the first second excluded, the machine's memory touched beforehand | 23.6 | 27.6 | 3.1 |
| The generator collects garbage early | 15.1, 15.9 | 22.8 | 3.3 |
| Its heap is touched before the load; fewer sending goroutines; the periodic stalls of `save-path.md` removed | 6.1 to 7.1 | 11.4 to 16.6 | 2.9 to 3.7 |

So point reads and one build met their targets with no change to the read path. I had planned admission limits and a lower thread priority
for bulk reads, and built neither: the existing slots (4 batches for a log server, half the processors for an indexer) hold the ratio near 2.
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

## A change of 100,000 operations: missed

| Step | Other agents' outcome p99, ms | Longest |
| --- | --- | --- |
| Before | 86 | 106 |
| Headers above 128 KiB stay out of reports, and eight goroutines apply the change | 46 | 82 |
| With the quieter generator | 25 to 39 | 56 to 73 |

- Its header of about 10 MB went from three replicas to two aggregators, and on to two indexers in the same message as other agents' tails. Now each indexer fetches it. Not measured alone.
- `BenchmarkLargestChange`, alternating on a busy machine: serial 50, 66, 66 ms; eight goroutines, each with its own shards of the file table, 28, 37, 33 ms.

Before that, the profile of `Resolve` had 56% in `probe` and `touch`, and 11% in the table's growth: two passes of cache and TLB misses over random slots, which is memory
latency. What remains serial is the pass that finds conflicts, the directory counts, and the copy of the header into the index's queue; I did not profile those
again. A ratio of 2 needs the whole change applied in about 6 ms, or 60 ns an operation, which is under one miss. The way there is to resolve a large change
speculatively before its cut, and then recheck only the paths that were written in between. That was not built. Imports use small changes, and meet the target.

## Gaps between the interfaces

| Gap | Cause and change | Before, ms (busy machine) | After (idle machine) |
| --- | --- | --- | --- |
| Python reads 50,000 files | `tarfile` parses and checksums every field; a 30-line reader takes three | 1,699, or 5.5 times HTTP | 259, or 1.0 times |
| `cutlog diff` over 50,000 changes | patches were formatted on one core | 3,378, or 21 times Go's entries | 998, or 9 times |

Left alone: the CLI's 15 ms, of which about 10 are the initializers of many libraries, none above 1.1 ms; Python's objects for a long history; and JSON for a 100 MiB save.

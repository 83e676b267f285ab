# Keeping builds and large saves from delaying other agents

## Problem

Under write load, 200 builds gave a save p99 of 160 to 287 ms, point reads had a p99 of 11 to 34 ms, and a 100 MiB save stalled its process for 700 ms.
Those runs had the readers inside the saving process, on a machine with a load average of 20 to 60.

`scripts/bench-isolation.sh` gives the servers, the agents and the side load their own processes and cores. All end-to-end figures below are from an
otherwise idle 32-core virtual machine. Unless it says otherwise, each intermediate step was run **once**, not in alternating triples, so only large differences count.
The last three runs are in [performance-1a5332c.md](performance-1a5332c.md).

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

**That still missed in about one run in three.** Twelve further runs gave 11.3 to 12.5 ms eight times, and 18, 18, 47 and 101; four of them had 16 workers, which gained nothing clear.
Five more, while the host took 1 to 5 cores and with no run alone to compare, gave 69, 20, 14, 22 and 24 ms.

- Resolving is now finding the files (2 to 5 ms), checking them (1 to 2) and applying them (5 to 10): two passes over 100,000 random cache lines, on cores that the other roles share.
- The bad runs have another cause, which I did not identify. A probe caught three stalls of the resolver, of 47, 63 and 118 ms; the two that I placed came about 200 ms after the change, when the index's writer builds its
  batch of over 16 MB. Two of the three were in a cluster's first run, so I suspect first touches of memory that the host has not backed. It is not the collector's pauses (at most 6 ms in the indexers) nor `SetGCPercent` (under 3 ms).
  Ingesting a large change's rows as a table, without the batch, is the next thing to try.

### The long stalls were copies that cannot be preempted

The figures of this section and of [the import's](#an-import) are from a machine that other jobs shared. Timed runs took turns, but builds did not, and the host took up to 4.9 cores.

I took `/debug/pprof/trace` from the nodes, listed every goroutine state that lasted over 4 ms, and laid them beside `cutlog bench --timeline --window 10ms`.
The long stalls of the outcomes alone that I opened had one mechanism:

1. A goroutine allocates megabytes, which starts a collection, and then fills them in one `memmove`, which cannot be preempted. I take its 30 to 70 ms to be page faults (`save-path.md` has their cost); I did not count them.
2. The collector cannot scan that stack, so the mark phase cannot end.
3. The heap is at its goal, so every goroutine that allocates must assist, finds no work, and parks in `GC mark assist wait for work`. That includes the resolver and the connections' readers.

This is no pause, so the pause statistics that I had checked could not show it. In one case the copy held up a stop of the world instead. The suspect, the writer's batch, was one source of five:

| Copy | Others waited, ms | Change |
| --- | --- | --- |
| `append` in `ComputeRequestDigest` | 34 | it hashes one operation at a time; `codec.Slice` also grows in one step |
| `slices.Clone` of the header in a log server | 43 | `codec.AppendInChunks` |
| the growth of the writer's batch | 10 | one allocation of the right size; the block is encoded once, and the arena grows in chunks |
| **Pebble's compaction of the block, one value of megabytes** | 38, 72 | a block above 128 KiB is stored in parts, which is format 2 |
| encoding an outcome of 100,000 conflicts, after 8 to 12 ms of the resolver to build it | 32 | it comes from the index; long slices reserve their space with `codec.Grow` |

The last two showed only after the first three were gone. Ingesting the rows as a table was not built: it would have kept the one large value, and an ingestion is durable before the batches that precede it.
Nor was committing the parts in batches of their own, because the one batch is no longer a source, and it keeps the atomicity as it was.

### The steady 10 to 25 ms

The parse now sorts the operations by their home slots, an order that does not depend on the table's size, and copies their bases. The first pass checks the bases, so the second reads no slot unless there is a conflict.
The trace also showed workers that were runnable for 5 to 8 ms. So there are 64 partitions, and the resolver takes them too, and waits for no worker that has not started.

| Alternating, ms | `BenchmarkLargestEdit` | On one core | `BenchmarkLargestChange` |
| --- | --- | --- | --- |
| before | 10.8, 7.5, 8.7 and 8.5, 9.2, 9.5 | 41, 31, 34 and 34, 29, 30 | 18, 15, 17 and 17, 16, 17 |
| sorted, in 64 partitions | 5.4, 6.1, 5.0 | 25, 30, 23 | 11, 14, 13 |
| and the bases checked in the first pass, with a rolling prefetch | 4.4, 4.4, 4.4 | 17, 19, 22 | 10, 13, 13 |

I had expected address order to make one core enough. It is not: an operation still takes about 190 ns, in two passes over a cold line.

### Each change by itself

Three alternating runs of 14 s, with eight large changes each, and a trace of both indexers. The collector's stall is the longest wait of the resolver or of a connection. The stalls are rare, so three runs show that they exist, not their rate.

| Version | Collector's stall, ms | Resolving the change: median, longest | Outcome p99, ms | Longest outcome | Cores stolen |
| --- | --- | --- | --- | --- | --- |
| before | 24, 55, 15 | 16, 24 | 11.4, 18.7, 18.2 | 26, 66, 32 | 0.1, 0.4, 0.1 |
| **after** | under 5, under 5, 6 | 6, 8 | 11.8, 13.1, 13.4 | 18, 19, 20 | 0.4, 0.9, 0.9 |
| after, without the changes to the digest, the codec and the log server | under 5, 9, 34 | 6, 11 | 9.2, 11.1, 9.9 | 52, 22, 42 | 0.1, 0.5, 0.1 |
| after, without parts | 7, 6, 63 | 7, 12 | 9.6, 13.4, 12.9 | 18, 21, 74 | 0.0, 0.9, 0.1 |
| after, with the old resolver | 5, under 5, under 5 | 17, 24 | 9.7, 15.7, 13.1 | 25, 30, 31 | 0.1, 1.5, 0.3 |
| after, without pauses between removals (below) | | | 9.6, 16.0, 11.9 | 30, 24, 21 | 0.1, 1.8, 0.5 |

The writer's batch and the outcome of many conflicts were not measured alone. The p99 follows the stolen cores more than any one change.

### Result

Nine alternating pairs of `scripts/bench-isolation.sh CUTLOG alone large-change alone import`, with 5 s for each case. A ratio is against the **lower** of its run's two p99s alone.

| Run | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before: alone, ms | 13.4 | 9.3 | 9.3 | 10.0 | 7.8 | 7.2 | 7.5 | 12.0 | 8.8 |
| large change | 1.8 | 1.3 | 1.8 | 1.8 | **3.1** | **3.4** | **2.3** | **3.2** | **3.0** |
| import | 1.3 | 1.2 | 1.6 | 1.4 | 1.7 | 1.3 | 1.8 | 1.0 | 1.2 |
| most cores stolen | 2.3 | 0.6 | 2.4 | 2.2 | 1.2 | 1.1 | 1.2 | 1.8 | 0.6 |
| after: alone, ms | 25.6 | 7.7 | 12.2 | 18.2 | 7.2 | 7.7 | 8.6 | 11.1 | 9.0 |
| large change | 1.1 | 1.9 | 1.2 | 1.4 | 1.6 | 1.6 | 1.7 | 1.3 | 1.4 |
| import | 0.8 | 1.6 | 1.4 | 1.3 | 1.3 | 1.3 | 1.0 | 0.9 | 1.1 |
| most cores stolen | 4.9 | 0.8 | 2.5 | 4.3 | 0.4 | 0.3 | 0.8 | 1.8 | 0.6 |

Stolen cores flatten the ratios, so runs 1, 3 and 4 after say little.

## An import

It had missed in two of six runs, at 2.1 and 2.4. I expected bursts of its eight jobs. But the traces of bad runs had every `fdatasync` on the disk waiting at once, for 7 to 12 ms, and in the
table above, on a young cluster, the old code does not miss. The import is the script's last case, and the p99 **alone** rose with the cluster's age too: 7.9, 17.4, 14.2 and 8.3, 10.2, 13.6 ms at about 10, 45 and 80 s.

- **The scrub.** It starts after 20 s, and reads 256 KiB at a time. For files that are no longer cached, the kernel made that one read of 8 MiB a second (`read_ahead_kb` is 8192 here). Flushes of 8 to 10 ms followed each such read, in
  three log servers: nearly 3% of the time. Without read-ahead, the same three figures were 7.3, 7.9, 9.7 ms (one run).
- **Removing tables.** This file system discards freed blocks at once, and a compaction removes a dozen tables in a row. The index now pauses between them. That has no clear gain end to end (the table above), so the evidence is a probe
  of four writers that flush 30 KB each millisecond, beside two processes (two runs):

| Beside | Flush p50, ms | p99, ms |
| --- | --- | --- |
| nothing | 0.6, 0.7 | 1.0, 3.1 |
| 800 MB/s of tables, written back as Pebble does | 0.9, 1.2 | 1.9, 3.9 |
| 150 MB/s of them | 0.7, 0.8 | 1.5, 2.7 |
| removals of 16 MiB in a row | 6.0, 5.9 | 14.3, 19.3 |
| **the same, 100 ms apart** | 0.6, 0.7 | 6.1, 5.8 |
| truncations by 2 MiB, 10 ms apart | 0.7, 0.7 | 2.9, 2.2 |

So I did not limit the rate of compactions. Truncation is gentler still, but would destroy a table that a checkpoint has linked. Pebble's `TargetByteDeletionRate` makes `Close` wait for the whole paced backlog.

**Pacing the import harder failed.** Nine runs each, in rotating order, on three clusters; neither variant was committed:

| While others save | Outcome p99: mean, range, ms | Imports in 8 s |
| --- | --- | --- |
| **each job pauses for seven times its latency, as before** | 12.8, 8.8 to 16.9 | 4 to 6 |
| one change at a time, from the first one on | 11.9, 6.9 to 16.4 | 5 to 6 |
| the same, in changes of 256 KiB | 11.5, 7.6 to 17.2 | 3 to 4 |

The import's code is unchanged. On an idle cluster it took 511, 533, 532 ms before the servers' changes, and 559, 529, 540 after.

**On an older cluster**, after seven cases alone, three alternating runs gave 16.1, 19.5, 19.7 ms before and 15.9, 14.5, 16.4 after. Against the lowest of the seven, that is 1.9, **2.8, 2.2** and 1.8, 1.7, 1.95.
That is met, but narrowly, and the acknowledgement p99 of 10 to 11 ms more than doubles. In that window the index passes 2^20 positions and writes a snapshot, but I did not establish what the agents wait for:
in the one run that I traced, the host took 2 to 8 cores (38.9 ms, against 29.7 just before and 15.7 at best). It had a log server's `write` taking 5 to 8 ms, which is where I would look next.

Also seen, and left: `truncateLog` walks the retained Raft entries under the sequencer's mutex, which stalled all three for 6 to 16 ms at a time. A log server's index removes its tables without pauses.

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

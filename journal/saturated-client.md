# A saturated client loses goodput

The list of delta bases is sharded, and a call reads its link's state without a lock. A saturated process [keeps its backlog before its reads](#a-window-of-reads-while-goroutines-queue).

## Problem

On 32 cores, edits at 36,000/s applied 24,200, 27,200 and 33,400 a second, where ce48c43 had applied 33,500 to 34,000 ([the runs](aligned-batches.md#edits-at-rising-rates-on-32-cores)).
The generator was the limit, but at 384 µs for an edit its 16 cores allow 41,000/s. Its 4,000 agents are goroutines of one process, like those of a proxy or a gateway.

Unless stated, figures are from 3 to 5 cores of a shared machine, with a load average of 100 to 320 and 10 to 30% of their time stolen. **The fall itself did not reproduce with the generator on 1 or 2 cores,** where the new commit is faster than ce48c43.
A limit that only many cores reach is a lock, so the evidence is a mutex profile, and a benchmark that takes the lock as often as 16 cores do.

## The wrong guess: held appends

| Offered/s, generator on 2 cores | Applied/s: appends held | not held |
| --- | --- | --- |
| 6,000 | 4,683 | 4,507 |
| 7,500 | 4,398 | 3,707 |
| 8,000, twice | 4,992; 4,675 | 4,578; 4,688 |
| 9,000 | 4,259 | 3,656 |

Holding is no worse in any run beyond the noise, and saves the servers 5 to 19% here. It stays.

## The cause: one mutex for all delta bases of a process

The list of retained bases had one mutex, which an edit took up to three times. [Keeping a put's base until it applies](overloaded-group.md#changes) made that seven, and one of them is on the goroutine that reads a connection's outcomes.
A Go mutex whose waiter has waited for 1 ms passes from one waiter to the next, in order, at the pace of the scheduler. A saturated process has thousands of waiters, so each outcome waits for all of them.
An edit's read is then older when its save is ordered, and more edits lose.

With `GOMAXPROCS` 8 or 16 on 2 cores, this mutex had 64 to 81% of all waiting for mutexes. Most of the rest was for the mutex of a link to an indexer, which a read took about ten times.

| Change | Result |
| --- | --- |
| **64 shards by path, with one byte limit and one order of eviction** | `BenchmarkConcurrentEdits` on 5 cores: 27.2, 26.0 and 28.0 µs for an edit before, and 19.3, 18.1 and 18.4 after. Before, 5 cores were slower than 2, and the limit was 37,000 edits/s with no other work. |
| Shards that evict only their own bases | Not built: a base of 16 MiB would evict whole shards, with the edits in progress. |
| A read-write mutex for a link | **Much worse:** 2,832 and 2,112 applied/s against 4,204 and 3,602. Each of the two writes of a call waits for all readers. |
| **A link publishes a copy of its state, and latencies are atomic** | A read takes the link's mutex once. Waiting for it fell from 2,650 to 550 s, and for all mutexes from 2,780 to 1,250 s (one run each). Goodput on 2 cores did not change. |

The most contended locks are now that one and the cache's eight shards, each of which an edit takes 0.6 times.

### On 32 quiet cores

Three runs of each, with both changes. The generator took 360 to 366 µs for an edit.

| Offered/s | ce48c43: applied/s | After: applied/s | p99, ms |
| --- | --- | --- | --- |
| 36,000 | 31,548; 33,454; 29,479 | 33,631; 34,049; 33,766 | 152; 135; 164 |
| 40,000 | 30,369; 31,878; 29,450 | 36,499; 36,984; 36,556 | 184; 137; 186 |

The p99 of ce48c43 was 0.4 to 2.3 s. So the fall is gone through 40,000/s. These runs do not separate the gains of the two changes.

## With `--rebase`

The generator had one core, and the servers two, with their files in memory. 30 campaign agents offered 150 saves/s, then 600 for 8 s, and then 150 for 11 s. Every run verified.
Without `--rebase` the median is normal again 2 s after the burst. With it the backlog never drained, and goodput fell from 330/s to about 100, which is below the offered rate.

| With `--rebase` | Edits applied, of about 6,850 | Applied/s in the last 5 s of the load | p99 of an applied edit, s |
| --- | --- | --- | --- |
| Before | 4,491; 4,532; 4,227 | 111; 116; 114 | 15.1; 15.9; 16.6 |
| **The generator opens an edit's log before its read** | 4,805; 4,870; 4,887 | 103; 94; 126 | 15.1; 16.5; 14.9 |
| Also, new reads wait for a processor ([patch](patches/reads-wait-for-a-processor.patch)) | 5,807; 5,912 | 246; 236 | 8.3; 8.3 |

A goroutine dump showed the first cause: 1,122 edits had read their files, and waited for their agent's send mutex, under which another edit opened a log. That was a defect of the generator only, and the smaller part.

A second dump showed over 600 edits in progress, in one run queue. Each round trip then waits for the whole queue, so seconds pass between a read and its save.
Seven of ten conflicts no longer merge, and those edits pay for a merge and are then redone. Merging was 19% of the samples, so a faster merge would not end that.

The patch keeps the backlog before the read: a read of a file takes one of `GOMAXPROCS` permits, and yields until that takes under 1 ms, at most 8 times.
Goodput then stayed at capacity, and the backlog drained. Without `--rebase`, one run applied 3,219 saves in the burst against 2,736 and 2,791, with a p99 of 0.5 s against 2.0 and 2.3.

**It is not kept, because it cannot tell whose work fills the processors.** Beside two goroutines that only compute, on two processors, 100 calls of its loop took 1.3 s against 18 ms without it.
Applications and gateways do have such work. The next step is to wait only while the process's own saves and rebases are many, and to measure that on 16 cores.

## A window of reads while goroutines queue

Go 1.26 reports the number of runnable goroutines, which replaces the patch's yields. While that exceeds 16 for each processor, a process has at most 16 reads of single files in progress for each.
A few goroutines that only compute do not reach the threshold. With many, or when the window's reads hang, each processor still starts 100 reads a second. Unit tests cover those cases; no application was measured.

The generator had one core of a shared machine, and 30 campaign agents, for 8 s. The versions alternated, and every run verified. "Before" is 9f3dbb30.

| Applied/s | Before | After |
| --- | --- | --- |
| 750/s offered, near capacity | 580; 577 | 570; 572 |
| 1,600/s | 493; 455; 582 | **770; 629; 861** |
| With `--rebase`, edits applied in the run: 600/s | 4,305 | 4,356 |
| 750/s | 4,149; 4,328 | 4,443; 4,110 |
| 1,600/s | 4,145; 4,276; 4,617 | **4,918; 5,030; 5,443** |

The rate rises past capacity because a fuller process shares its system calls. At 1,600/s, 38% of the saves conflicted before, and 16 to 21% after.

| Window and threshold, one run each | none | 4 | **16** | 48 |
| --- | --- | --- | --- | --- |
| Applied/s of 1,600 | 344 | 521 | 723 | 677 |

**A read at a fixed position does not wait.** I first made it wait too. The edits of 16 KiB read that way, and gained nothing: their position is chosen before the wait, and the window cost them up to a quarter of their rate.
On one core those edits lose nothing past capacity (4,420 applied/s of 4,500, and 5,916 of 9,000). **Their fall to 64% on 16 cores did not reproduce here, and nothing here addresses it.**
With 16 threads on 2 cores, 59% of the waiting for mutexes was for the link to an indexer, mostly in `recordSample`, and 22% for the cache's shards. All reads of that load use one client.

A proxy needed no change, since its scheduler serves saves before reads: it applied 383/s of 500, and 369 of 1,100, on one core with its agents.

## The burst's p99

On 32 cores it had risen from 40 and 50 ms to between 65 and 119. After the changes above it was still 76, 74 and 95 ms with the archive, against 39, 44 and 44 at ce48c43.
The 5 shared cores cannot resolve that difference. The runs alternated, at `--size` 0.12 to 0.14.

| p99, ms | Files on the shared disk | in memory |
| --- | --- | --- |
| ce48c43, which has no archive | 336; 223 | 172; 150; 133 |
| With the changes above | 287; 258 | 184; 110; 229 |
| The same, with `--archive none` | 191; 128 | 143; 120; 100 |
| Also without the single processor of a quiet node | 113; 137 | |
| Instead with batches of 4 ms, and no held appends | 125; 156 | |

The checkpoint raised the p99 in four of five pairs, and is the likeliest cause. Neither other variant differs beyond the noise, and both cost the servers 3 to 9% more, so nothing was deleted.

## The campaign through proxies

One run of `scripts/bench_proxy.py campaign` had a p99 of 7 s. That is saturation, and no stall: a save costs the proxy 2.6 ms on these cores, the generator 1.9 and the servers 2.5.

| 5 cores, a burst of 8 s | Offered/s | Outcomes/s | p99, s |
| --- | --- | --- | --- |
| Proxy | 435 | 417; 414; 408 | 1.0; 0.8; 1.9 |
| Proxy | 720 | 602; 611; 613 | 5.3; 5.3; 5.2 |
| Proxy, a burst of 16 s | 720 | 557 | 8.3 |
| Go clients | 720 | 709; 716 | 0.9; 0.4 |
| Go clients | 1,050 | 763 | 5.1 |

Even at 435/s the cores were idle for only 12% of the burst. No save failed.

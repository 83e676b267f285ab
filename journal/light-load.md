# Batching a light load

## Problem

At 500 saves/s the default cluster used 2.8 cores. Nearly every save had its own flushes, reports, cut and Raft round, and each of those wakes several sleeping threads.

## Options

- **Pace the cuts.** Acknowledgements stay fast, but log servers and aggregators alone used 1.1 cores. Not built.
- **Pace the log servers' flushes.** Every later stage is then batched too. Chosen.
- **One processor for each node.** With the pacing, 1.81 cores against 2.23, and 2.20 with two; single runs on a busy machine. Not adopted, because a burst ends before the count can rise.

A fixed interval would slow a program that waits for each save, and add to the p99 of a heavy load. So the interval is 8 ms, falls to 0 at 12,000 saves/s in the cluster,
and is at most an eighth of the mean time between one writer's records. Under 125 records/s on a server there is nothing to batch.

## Result

`scripts/bench-writes.sh BINARY light medium heavy` on a quiet machine, alternating with 1b6026d.

| Saves/s | Cores before | Cores now | p99 before, ms | p99 now, ms |
| --- | --- | --- | --- | --- |
| 500 | 2.84, 2.85, 3.46 | 1.51, 1.99, 1.63 | 4.0, 4.0, 5.4 | 11.1, 12.3, 11.4 |
| 5,000 | 6.83, 7.13, 6.96 | 3.84, 4.28, 3.74 | 5.6, 5.6, 5.1 | 8.3, 7.1, 8.8 |
| 20,000 | 8.01, 7.75, 7.90 | 7.75, 7.81, 7.79 | 7.8, 6.4, 6.0 | 6.9, 6.9, 6.6 |

The first version kept its interval until the next sample when a heavy load began, and had a p99 of 7.0 to 9.6 ms at 20,000/s. A full batch now ends the pacing at once.

**The target of one core is missed.** At 2 saves/s and 20 head queries/s the cluster already uses 0.54 cores, of which 0.33 are the sequencers'.
There are also 175 cuts a second for 125 flushes. A longer interval would pass 15 ms, so the rest has to come from those two.

## Timer slack

With the read tier the cluster still used 1.6 to 1.9 cores. CPU profiles showed only system calls and the scheduler, and explained about 70% of the measured time.
I attributed the rest to the runtime's monitor thread, which is not profiled: each time a process wakes, it polls every 20 µs. The kernel's timer slack lengthens those sleeps.

| Variant, one run each on one machine | Cores at 500/s | p99, ms |
| --- | --- | --- |
| before | 1.87 | 11.0 |
| `GOMAXPROCS=1` | 1.25 | 11.4 |
| **a slack of 1 ms** | 1.21 | 10.9 |
| before, at 2 saves/s | 0.40 | 3.5 |

On top of the slack, on other machines, one processor gained nothing (1.23 against 1.19), and a batch interval of 10 ms gave 1.22 and 1.24 cores at a p99 of 13 ms. Neither was kept.
At 20,000/s the slack takes the cluster from 8.1–8.5 cores to 5.8–5.9, and adds 0.5 ms to the median. The final figure at 500/s is 1.08 to 1.19 cores, so **the target is still missed**:
sequencers 0.43, log servers 0.31, indexers 0.28, aggregators 0.09. There are still three cuts for two flushes.

The launcher sets the slack, because a thread can set only its own without privileges; a node that is started with `serve --node` does not get it. It is off with 4 cores or fewer, where it was not measured.

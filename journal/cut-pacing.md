# Cut pacing: self-clocking, with overlap of slow commits

## Problem

Every cut costs a Raft round: about a dozen messages and a flush on each sequencer. Frequent cuts lower latency and raise that cost. The starting design was a 1 ms interval.

## Options

All three are in commit c422a4d, selected by environment variables.

- **Self-clocking:** one cut in flight; what arrives meanwhile goes into the next. No timer.
- **Fixed:** a cut every 1 ms, however many are in flight. It needs a 1 ms ticker.
- **Overlap:** self-clocking, plus a further cut when the one in flight is 1 ms old.

## Measurements

`cutlog dev`, and `cutlog bench --agents 4000 --rate 20000 --files 20000 --file-size 256 --duration 4s`; three alternating rounds, all verified. The 32-core machine was shared, with a load
average that fell from 68 in the first round to about 20 in the third. **Differences below about 1 ms are noise.** *Ordering* is the median outcome latency minus the median
acknowledgement latency. CPU is that of all three sequencers per published change, including their start and the 4,000 opens.

| Flush | Pacing | Ordering, ms | Outcome p99, ms | Cuts | CPU, µs |
| --- | --- | --- | --- | --- | --- |
| native | self-clocking | 4.8, 2.8, 2.3 | 32.8, 10.5, 11.0 | 2215, 3805, 4465 | 95, 147, 171 |
| native | fixed | 7.2, 4.2, 3.0 | 47.1, 35.3, 17.2 | 1688, 2583, 3333 | 79, 113, 182 |
| native | overlap | 6.8, 3.4, 1.9 | 60.4, 17.4, 5.2 | 1797, 3359, 5353 | 90, 140, 173 |
| 4 ms | self-clocking | 13.4, 9.5, 8.8 | 50.7, 25.9, 20.7 | 676, 815, 857 | 85, 61, 76 |
| 4 ms | fixed | 8.9, 9.5, 8.5 | 41.5, 30.0, 21.0 | 2228, 2115, 2432 | 104, 92, 101 |
| 4 ms | overlap | 8.9, 9.6, 9.6 | 26.4, 23.0, 30.5 | 2211, 2155, 2110 | 98, 104, 110 |

## Decision

Self-clocking stays, and the other two were removed. With native flushes it beat the fixed interval in each round. With 4 ms flushes, the two quieter rounds show the same latency
at under 40% of the cuts and 25% to 35% less CPU.

After the first round, overlap looked like a clear winner on slow disks. That did not repeat. A sequencer flushes one batch at a time, so a cut that is proposed early only
waits in the disk's queue instead of the leader's. Overlap can hide the network round trip, which is near zero on loopback; it was not measured across machines, and is worth
another look where the round trip is much longer than the flush.

The cost is per cut, not per change: in a profile of the leader, system calls and goroutine wake-ups took half of the time. On a fast disk, self-clocking
therefore spends more CPU the more idle the machine is.

In one further run with 4 ms flushes, 40,000 agents opened, and 1,000 files loaded, in 3.8 s with no election. The leader's resident memory was 147 MB, against 57 MB with 4,000.

## Overlap across machines

That second look reversed the decision on overlap. With 300 log servers on machines 2 to 3 ms apart and 4 ms flushes, a cut took 8.7 ms, of which the
flush was 4.4 ms, and a tail waited for up to two of them.

Five sequencers on their own machines, 4 ms flushes, 10,000 saves/s, alternating:

| Pacing | Ordering, ms | Outcome p99, ms |
| --- | --- | --- |
| self-clocking | 17.8, 19.8, 16.3 | 46.1, 47.6, 35.3 |
| a further cut when the last is 2 ms old | 17.5, 15.1, 14.3 | 44.5, 33.3, 42.0 |

Overlap gains about 2 ms at the median; the p99 is within the noise. One run with 300 log servers showed no gain, but its acknowledgements, which overlap
cannot affect, were also twice as slow as before. It is on. A commit on a fast disk and network takes under 2 ms, so there it changes nothing.

A large cluster now also spaces its cuts: see [rounds](rounds.md).

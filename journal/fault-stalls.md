# Stalls in the fault table at 60,000 saves/s

## Problem

Four of 33 runs with Go agents had an acknowledgement of 56 to 83 ms, against a target of 50. Two were in faults of nodes that acknowledgements never reach, so the fault was an unlikely cause.

## Finding it

A temporary probe in the benchmark's process recorded, beside the timeline: an `fdatasync` of its own every 4 ms, each core's stolen time every 10 ms, and the generator's garbage collections.
It reported what coincided with each run's worst window. There were 36 runs: pauses and kills of a log server, an aggregator and the leader.

| Suspect | In the worst window |
| --- | --- |
| The disk, our first guess | The probe's flush took 1 to 9 ms. |
| The fault | The window was 0.2 to 0.3 s or 4.3 to 4.6 s after the injection, in 35 runs, whatever the fault. |
| **The generator's collector** | It finished a cycle there in 34 runs, although a run has only two or three. The first falls just after the injection by coincidence. |
| Stolen cores | They lengthen it: the one run above 50 ms, with 60, had 3.9 cores stolen in that window. |

The worst acknowledgements were 15 to 60 ms, and the generator itself had sent a save 8 to 47 ms late. An execution trace of one cycle showed a mark phase of 13 ms on 32 processors,
in which 28 assists parked. The generator stands for 4,000 processes, but has one heap, so every agent waits at once.

| Generator, alternating | Longest acknowledgement in a log server's pause, ms | In the leader's |
| --- | --- | --- |
| 32 processors (the six earlier runs) | 42, 26, 22, 26, 24, 32 | 60, 34, 27, 31, 26, 24 |
| 8 processors | 31, 13, 14 | 17, 17, 16 |
| No collection during the load | 12, 14, 10 | 13, 10, 8 |

## Decision

The store did not change. The documented command limits the generator to 10 processors, which HTTP agents need. The collector stays on: without it, probably because the heap grows into memory that the virtual machine
has never touched, an HTTP load was 0.5 to 2 s behind before any fault in three of six runs.

The gateway's rows had other causes: see [gateway-failover.md](gateway-failover.md#in-the-burst).

## The final runs

Of 33 runs at fc854cd, 30 met the table, with acknowledgements of 13 to 43 ms. Three in the second round did not: a log server's kill (106 ms), its slow flush (56) and an aggregator's kill (3,224).
They fell among four consecutive runs, of which the last two were 172 and 2,621 ms behind **before** their faults. At most 0.6 cores were stolen, so this is another cause than the one above.

That round began after other benchmarks had written about 40 GB. PostgreSQL, which ran about 100 s later, had a p99 of 134 ms at 4,000 commits/s, against 9 and 13 in the other rounds.
That fits the disk's known fall to 500 MB/s ([log-files.md](log-files.md#bounding-the-page-cache)), which all replicas share here. These runs had no probe, so it is an inference; the third round followed as many writes and was clean.

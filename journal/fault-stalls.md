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

# The campaign baseline

**Commit 9d31af4 is the campaign baseline.** Later work on overload and reads is measured against it. [campaign-load.md](campaign-load.md) explains the load.

| Servers | Highest rate that held | Outcome p99 there | Failed at | Applied when offered 20,000/s |
| --- | --- | --- | --- | --- |
| *Small:* all of 2 cores | **500 saves/s** | 154 ms | 750/s | 827/s |
| *Large:* indexers, sequencers and gateways of 8 cores | **2,000 saves/s**, on a fresh tree only | 147 ms | 4,000/s | 667/s |

A rate holds if, for 40 s and without a burst, every save has an outcome, the p99 is under 1 s, and every build completes. Neither cluster held a burst of twice its rate.
Every run verified, the collapsed ones too: 251,290 changes on the small cluster and 578,246 on the large.

## Set-up

18 log servers and 2 aggregators of 2 cores, 3 sequencers, 3 indexers and 4 gateways, each on its own virtual machine, with TLS and `--flush-latency 4ms`.
4,000 agents ran on 12 machines of 4 cores (24 where marked), and the builds and followers on 3 of 8 cores. The 2 million files, slices of Go 1.26's sources, loaded in under 30 s.

```sh
cutlog bench --profile campaign --workers 15 --reader-workers 3 --worker-index $INDEX --run-id $RUN --output-dir records --verify=false \
    --drain-timeout 10s --rate 500 --burst-rate 0 --duration 40s
cutlog verify records      # on each worker, after the last run
```

Limits of all figures:

- Each is a single run. Runs on one cluster share its history, in the order of their numbers.
- The network is tunnelled, and uses the machines' own cores: in overload an indexer's process got about 0.65 of its 2. Processors differ by up to a factor of two.
- A process could open 20,000 files, not the 65,536 that docs/operations.md asks for, and the limit could not be raised. Workers reached it in runs 6 and 7.
- A save's latency includes its read. An unanswered save counts with its wait so far, so a collapsed run's p99 only reflects the run's length.
- Agents open their read connections during the run. That ramp is part of the load, and runs 12 and 14 collapsed in their first second.
- The default run of 3 minutes was not made; run 16 has its rates for 40 s.
- At 9d31af4, the last entry of `per_second` is wrong after a collapse: it also counts what followed the drain timeout. No figure here uses it.
- Runs 8 to 16 have one later change, the longer probe timeout of HTTP agents (below). It touches no server and no Go client.

## Rates

Milliseconds, except for builds. *Connections* are those that the clients opened.

| Run | Servers | Offered/s | Applied/s | Outcome p50, p99 | Read p50, p99 | Builds done, p99 | Unanswered | Elections | Connections |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | small | 250 | 250 | 58, 147 | 34, 114 | 40 of 40, 1.6 s | 0 | 0 | 38,000 |
| 2 | small | **500** | 496 | 61, 154 | 35, 112 | 40 of 40, 1.7 s | 0 | 0 | 59,000 |
| 3 | small | 750 | 520 | 5,300, 27,500 | 5,200, 25,700 | 15 of 40 | 10% | 2 | 363,000 |
| 10 | small | 20,000 for 28 s | 827 | 23,900, 38,800 | 32,800, 39,300 | 9 of 30 | 94% | 5 | 274,000 |
| 11 | large | **2,000** | 1,964 | 50, 147 | 24, 97 | 40 of 40, 2.0 s | 0 | 0 | 127,000 |
| 12 | large | 4,000 | 1,653 | 16,600, 46,700 | 13,100, 38,300 | 40 of 40, 7.0 s | 30% | 0 | 640,000 |
| 14 | large, 24 agent machines | 4,000 | 1,938 | 10,000, 35,100 | 5,200, 23,900 | 0 of 40 | 28% | 0 | 1,361,000 |
| 15 | the same | 2,000 for 25 s, then 4,000 | 2,332 | 580, 9,000 | 137, 5,100 | 1 of 45 | 0.2% | 2 | 459,000 |
| 16 | the same | 20,000 for 30 s, then 60,000 for 10 s | 667 | 16,800, 47,200 | 35,700, 47,700 | 40 of 40, 12 s | 97% | 0 | 777,000 |

In run 12 the agents' machines were saturated, so I doubled them. The log servers were then saturated instead. Runs 14 to 16 drained for 5 s.

Run 15 was meant to show whether 4,000/s holds once the connections exist. It showed that **2,000/s no longer held**: its first 25 s had a p99 of 0.7 to 4 s in each second.
The tree had had 280,000 applied saves by then. I suspect that builds get dearer as files move from a few large records to delta chains on all shards, but did not confirm it.
The same may be true of 500/s on the small cluster. Compare only runs with equal histories.

I had expected 2,000/s and 10,000/s, which `--edit-size` reaches. It reads one file at a known position. Here a save reads two at the head, and an agent that
saves every few seconds keeps meeting log servers to which it has no connection. The builds are not what limits the small cluster: at c7ff40b it applied 471 of 1,000 saves/s with them, and 438 without.

## Cost of a save

Builds, followers and idle work are included, and weigh heavily at these rates.

| Role | Run 2: CPU µs | Packets | New connections | Run 11: CPU µs | Packets | New connections | Bytes written | Bytes stored |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| log servers | 10,758 | 86 | 1.67 | 4,971 | 48 | 1.03 | 16,827 | 10,334 |
| indexers | 4,436 | 51 | 1.11 | 3,467 | 28 | 0.52 | 8,067 | 480 |
| sequencers | 2,441 | 32 | 0.07 | 809 | 13 | 0.02 | 1,511 | 24 |
| aggregators | 796 | 17 | 0 | 324 | 10 | 0 | 1 | 0 |
| gateways | 367 | 3 | 0.10 | 117 | 1 | 0.02 | 3 | 0 |
| clients | 22,553 | 111 | 2.95 | 10,457 | 62 | 1.59 | | |

## Profile at 20,000 saves/s

Cumulative shares of 25 s CPU profiles, over three nodes of each role. System calls overlap the other columns.

| Run | Role | Cores used | Accepting TLS handshakes | Request and stream handlers | System calls | Garbage collection |
| --- | --- | --- | --- | --- | --- | --- |
| 10 | indexer | 0.65 | **38%** | 25% | 12% | 3% |
| | log server | 0.31 | 22% | 29% | 26% | 4% |
| | sequencer | 0.23 | 26% | 20% | 18% | 4% |
| | gateway | 0.52 | **40%**, and 9% for its own | 8% | 16% | 4% |
| 16 | log server | 0.49 | 25% | 27% | 25% | 5% |
| | sequencer | 0.72 | 27% | 22% | 24% | 3% |
| | gateway | 1.87 | **38%**, and 10% for its own | 10% | 13% | 5% |

Run 16's indexers sent truncated profiles and no final metrics. Gateways should be idle under Go clients. They are busy, partly as proxies, so
overloaded clients evidently fall back to the tunnel, which adds handshakes.

## Overload, on the small cluster

10 s at 500/s, a burst of 60 s, and 30 s at 500/s: `--rate 500 --burst-rate R --burst-start 10s --burst-duration 60s --duration 100s`.

| Run | Burst | Applied/s in each 10 s of the burst | Mean | In each 10 s after it | Elections | Connections | Agents without any outcome |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 6 | 1,000/s | 516, 606, 250, 226, 150, 89 | 306 | 48, 7, 5 | 2 | 986,000 | 276 |
| 7 | 5,000/s | 520, 815, 1,143, 930, 504, 12 | 654 | 12, 8, 13 | 4 | 795,000 | 170 |

Neither recovered. The worst-served agent waited 99 and 102 s for any outcome. No indexer or gateway served its metrics at the end.

**Cold start** (run 5: `--cold-start --rate 500 --duration 20s --drain-timeout 60s`): all 4,000 agents were open after about 10 s, the first outcome came in the
seventh second, and **all had saved after 32.9 s**, with one election and 286,000 connections.

## HTTP

20 s each.

| Run | Servers | Offered/s | Applied/s | Outcome p50, p99 | Read p99 | Builds done | Connections |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | small, probes of 40 ms | 500 | 9 | 19,400, 29,600 | 29,100 | 0 of 20 | 81,000 |
| 8 | small, probes of 1 s | 500 | 238 | 10,900, 25,400 | 19,100 | 0 of 20 | 14,000 |
| 9 | the same, without builds | 500 | 292 | 5,600, 21,000 | 17,600 | | 12,000 |
| 13 | large, 24 agent machines | 1,000 | 987 | 69, 328 | 164 | 18 of 20, p99 16 s | 15,000 |

Run 4 was partly the generator's fault. It gave up a gateway that was silent for three probes of 40 ms, and then all its agents reconnected to the next. A campaign now allows
1 s for a probe. Four small gateways still cannot carry 500/s. In run 13 the gateways spent 13 ms of CPU for each save, builds included.

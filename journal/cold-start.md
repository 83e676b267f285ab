# Many nodes that start at once

## Problem

200 nodes with TLS on 8 cores elected no leader. 100 nodes on 3 cores showed the same: after 50 s no sequencer had answered a status call, and every core was busy.
`scripts/bench_cold_start.py` measures it. All figures are from a shared machine.

## Where the time went

A profile of all three cores, 10 s after the start:

| Share | Work | Cause |
| --- | --- | --- |
| 25% | `PlanGroups` | The cluster file's view had no groups, so each lookup planned them anew. Peer probes did that twice for each probe. |
| 28% | TLS handshakes | Each node probed five peers a second, and polled 19 others for the view every 2 to 3 s. A poll that timed out closed its connection. |

A sequencer got 1 to 6% of the cores, like any process, and had 620 open files for 100 nodes. Its handshake queue took turns between hosts, but all nodes had one address, so the
other sequencers' connections waited 20 to 30 s behind those of the nodes, and timed out after 10 s. Those nodes kept polling because there was no leader.

## Steps

Each row adds to the one before. 100 nodes, 3 cores, one run each.

| Change | New cluster | Restart |
| --- | --- | --- |
| none | not within 50 s | |
| the file's view has its groups | not within 30 s, but the status answers | |
| peer probes start once the view is confirmed; only a leader reads their results | not within 30 s | |
| a starting node's wait between polls grows with the control stride | 25.7 s | 17.5 s |
| sequencers' handshakes take the operators' turn | 18.4 s | 16.0 s |

Other tests overloaded the machine during those runs. A later pair, on quieter cores, gave no healthy cluster within 50 s before the changes, and 21.3 and 13.4 s after them.
With 130 nodes the fourth row had no leader after 40 s, and the fifth was healthy after 61 s.

**No gain:** a poll of 4 to 8 random nodes instead of 16. At 120 nodes it took 41.5 and 27.3 s, against 39.3 and 35.3 s. Dropped.

## What remains

Wrong guess: that the time from 100 to 130 nodes (18 to 61 s) was another feedback loop. 120 idle nodes use 2.0 of the 3 cores, 1.7% each, so a start has only the third core.
It needs about 30 s of CPU above the idle cost, for 15,000 connections. 200 nodes on 8 cores have more than half of the cores for it.

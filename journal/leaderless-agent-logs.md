# A leaderless log for each agent

## Problem

One paused log server out of 300 must cost no agent more than 50 ms. Saves must be exactly-once and in order for each agent, across
retries and restarts, and acknowledgements must continue while ordering is down.

## Options

| | Write-all shards (Scalog) | A Raft group for each shard | A quorum log for each agent |
| --- | --- | --- | --- |
| one replica pauses | the shard waits | a third of the time it is the leader, and the shard waits for an election | nobody waits |
| hops to an acknowledgement | 2, if it does not wait for the cut | 4 | 2 |
| content leaves | the writer or a primary | the writer once, the leader twice | the writer three times |
| exactly-once | needs a session table | needs a session table, which must move with the agent between shards | the sequence is the slot |
| a replica returns with an old disk | needs its own rule | 100 groups each need the start gate ([start-gate.md](start-gate.md)) | it has a new boot ID, so it cannot acknowledge |

Consensus chooses among competing proposals, and an agent's log has only one proposer. So it is needed only when the writer
changes, and the one Raft group that orders cuts already provides it.

## Measurements

`cutlog bench` on `cutlog dev`: 4,000 agents, 20,000 saves/s of 256 bytes, 4 s, one fault of 2 s. One run each, on a 32-core machine
with a load average near 30 from other jobs. Every run verified.

| Design | Paused | Acknowledgement p99 (ms) | Longest (ms) | Longest outcome (ms) |
| --- | --- | --- | --- | --- |
| write-all (`computeQuorumTail` takes the lowest tail) | one log server | 1,982 | 2,003 | 2,003 |
| **two of three** | one log server | 3 | 22 | 27 |
| two of three | a whole shard, of two | 430 | 504 | 507 |
| two of three | each indexer in turn, 1 s | 3 | 15 | 109 |
| two of three | the sequencer leader | 9 | 35 | 153 |

Raft for each shard was not built. The last row stands in for it: this project's own Raft group lost about 150 ms to a paused
leader, and with a group for each shard that would be a wait for acknowledgements, three times the budget.

## What it costs

- **Only the writer knows what is durable.** A record on two replicas can still be dropped by a roll, so nobody else may count
  replicas. A query about an unpublished change therefore asks the writer's gateway. A Go client accepts no connections, so it sends
  `AnnounceDurable` to gateways when its outcomes are overdue. Absence is easier: two replicas in the segment's boot that lack the
  record prove it.
- **A replaced writer does not know it.** It may see a gap where its successor has changes, or an outcome for a sequence that it
  sent but its successor filled. So `sequence_gap` needs a linearizable check of the owner, and an outcome counts only after the
  writer's own acknowledgement.
- **Opening needs the sequencers**, and a recovery if the previous writer did not release its segment.
- **Connections.** The first version kept every connection that a client had used: three replicas, up to three sequencers, one or two
  indexers and a gateway. With 4,000 separate clients in one process, it reached the limit of 20,000 open files, and over half of the
  saves had no answer. Clients now close all but the replicas and one indexer, and the same run holds 16,030 files, with an outcome
  p99 of 58 ms. A stall of ordering still adds a second indexer for each client.

# Idle and abandoned segments

## Problem

A segment stayed open for ever if its agent vanished. Each log server scanned all of them ten times a second, and queried a fifth of them each second.
With 500,000, a round held the mutex for 51 ms (`BenchmarkRoundWithIdleSegments`).

## Options

| Option | Verdict |
| --- | --- |
| Close every segment without a recent record | An idle agent would need the sequencers for its next save, and open agents are promised acknowledgements without them. |
| Close when the writer's connection breaks | A writer that has never saved has none, and a node at its limit closes idle connections. |
| Writers renew at the leader | A handshake for each renewal, or a connection from every client to the one node that must not be busy. |
| Writers renew at their replicas, and two replicas' reports close a segment | Chosen. |

Closing is the ordinary recovery, so a wrong report costs one roll and no record. A refused renewal also makes an idle writer roll, so it regains a segment that a restart closed.

A gateway cannot know which HTTP agents are gone. So a client renews only 4,096 of the logs that have been idle for five minutes.

Separately, settled segments leave the rounds, and at most 4,096 are queried in a second. A round with 500,000 now takes 0.09 ms.

## Limits

A sequencer still holds each agent's row in memory. Evicting it needs an index by name, and disk reads while a command is applied.
Beyond 20,000 idle segments, a replica that missed both a segment's last records and the announcement of its end needs more than 5 s to notice.
The 500,000 agents were measured in the state machine, not on a running cluster.

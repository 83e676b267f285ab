# One cut for each batch of flushes

## Problem

On 100 servers of 2 cores, with nothing saturated, a save's median was 47 ms, of which flushes, hops and the read explain about 21. [Rounds](rounds.md) gave the merge, the request
and the cut an interval each (T / 2, T / 4 and T), and a record waited for half of each. Then the log servers began to flush together, every 8 ms. That made it worse in a new way:
the first shard's report started a cut at once, and all the other shards waited for the next. On one machine the cluster made two cuts for each batch, and the second waited for the first one's flush.

## Options

A throwaway model of the three stages ranked the options. It had flushes of 4.2 ms and hops of 0.7 ms with exponential tails, and a third replica that adds 5% of a shard's records late.
Cells are the mean milliseconds from durable to committed, beyond the least possible, and the cuts a second.

| Option | One machine | 100 servers | 200 | 100, clocks ±4 ms | 100, 1,200 saves/s |
| --- | --- | --- | --- | --- | --- |
| Before | 3.7; 258 | 8.3; 123 | 14.8; 66 | 8.7; 123 | 8.3; 123 |
| Short merges, immediate requests, T of at most 6 ms | 3.6; 254 | 5.3; 163 | 5.8; 163 | 5.2; 163 | 5.3; 162 |
| **And the leader waits for every busy shard, up to 9 ms from the last cut** | 1.0; 125 | 3.7; 125 | 4.6; 125 | 5.7; 121 | 5.3; 143 |
| The same, and the aggregators wait up to 1 ms for theirs | 1.0; 125 | 3.9; 125 | 4.7; 125 | 6.1; 122 | 5.4; 143 |
| That, with 8 ms at the leader | 2.6; 137 | 5.1; 127 | 4.7; 125 | 6.1; 130 | 5.4; 148 |
| That, but 4 ms from the first tail | 3.6; 233 | 5.2; 156 | 5.7; 159 | 5.7; 162 | 5.2; 154 |

- I first meant to gather at every stage, with a timeout of 2 ms each. That gave 6.8 ms on 100 servers: each stage pays for its own slowest input, and a straggler then makes a cut of its own, whose flush delays the next batch.
  A straggler must wait for the next batch instead.
- A timeout of exactly one batch interval can only move earlier, into the middle of the batch. One millisecond more lets it drift back.
- Any tail as the sign of a shard failed in the model, because the third replica's few records completed a batch. A third of the last cut's count ignores those, and makes a light load wait for nothing.
- Not built: a merge on the wall clock, or on the requester's demand. Both need a timer and a fallback in three roles, for the same single wait.

## Each stage's wait

`go test ./internal/testutil/sim -run StageWaits -v -stage-shards N` runs the real state machines, with equal clocks, flushes of 4 to 6 ms, hops of about 0.6 ms, **and no processing time**.
Cells are mean milliseconds between the first sends of a record's messages. A record takes 9.5 ms to become durable, and 1.2 ms from the cut to its outcome, in every row.

| Servers | Build | Merge | Request | Cut | Outcome p50, p99 | Cuts/s | Raft messages/s | `Feed`/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| | the least possible | 0.6 | 0.6 | 6.8 | | | | |
| 38 | before | 1.7 | 1.3 | 6.7 | 20.8, 29.4 | 242 | 4,018 | 4,134 |
| | without the leader's wait | 0.9 | 0.6 | 6.6 | 19.6, 26.6 | 237 | 2,431 | 3,820 |
| | now | 0.9 | 0.7 | 8.0 | 20.7, 31.4 | 126 | 1,550 | 2,520 |
| 98 | before | 2.5 | 2.2 | 10.5 | 26.5, 36.3 | 124 | 5,053 | 7,500 |
| | without the leader's wait | 1.1 | 0.6 | 9.6 | 22.7, 29.9 | 166 | 3,125 | 9,975 |
| | now | 1.1 | 0.7 | 8.1 | 21.1, 30.5 | 125 | 2,646 | 7,515 |
| 178 | before | 4.3 | 3.4 | 13.6 | 32.7, 43.1 | 66 | 5,145 | 7,504 |
| | without the leader's wait | 1.4 | 0.6 | 9.5 | 22.9, 30.2 | 166 | 3,727 | 18,685 |
| | now | 1.4 | 0.6 | 8.5 | 21.7, 31.6 | 125 | 3,448 | 13,964 |

So 2 to 2.5 ms of waits remain between a durable record and its cut, against 7 and 13. The Raft messages include the heartbeats for the simulator's reads of the head.

**The cost** is at the largest size: a resolver receives 1,500 messages a second instead of 690, and sends 2,000 feed messages instead of 1,070. At 70 µs for a packet that is 0.12 cores.
The feed's limit rose from 2,500 to 4,000 messages a second, or a resolver with more than 20 indexers would skip batches.

## Fewer messages for each cut

On one machine, a profile of the three roles showed little but wakeups and system calls, so only fewer messages help. With 12 indexers, 6 log servers, 3 resolvers and 2 aggregators, under load, messages a second:

| Change | `ReportDurable` | `Cuts` | Raft | `Feed` |
| --- | --- | --- | --- | --- |
| Before | 1,410 to 1,460 | 1,280 to 1,300 | 2,390 to 2,420 | 2,350 to 2,430 |
| The leader's wait; a standby's tails wait for a primary's report | 870 | 840 | 1,630 | 1,550 |
| No append that carries only the commit index; a follower collects its cuts for 40 ms | 920 | 540 | 880 | 1,580 |

The leader still sends the commit index at once while its own flush is pending, because a follower can then apply the cut first.
My first follower collected its cuts whenever it had a later entry. That removed the very hedge that it exists for: behind a slow flush of the leader, it always has one. On a shared disk the p99 was
84 to 188 ms against 59 to 76, and on tmpfs there was no difference. It now sends at once whatever such a message has committed.

Three alternating, verified runs at 2,000 saves/s on 4 shared cores, before that fix. The costs are mostly for each batch, so at a higher rate they are less for each save.

| For a save | Aggregators | Resolvers | Sequencers | Indexers | Outcome p50, ms |
| --- | --- | --- | --- | --- | --- |
| µs before | 85, 88, 85 | 234, 239, 230 | 289, 299, 285 | 412, 422, 400 | 29.2, 29.2, 29.7 |
| µs now | 78, 74, 78 | 193, 181, 190 | 231, 218, 225 | 365, 345, 357 | 27.6, 26.4, 27.6 |
| Packets before, and now | 2.0, 1.6 | 4.1, 2.6 | 4.1, 2.6 | 3.7, 3.0 | |

A resolver's tick of 10 ms instead of 5 would save one more wakeup in ten. It made two of the ordering's tests miss their times, and was dropped.

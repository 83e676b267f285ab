# Runs on many machines

[scale-f114ce4.md](scale-f114ce4.md) has the machines, the commands and the final figures. The goal was an outcome p99 of 50 ms with 300 log servers and 4 ms flushes. It was missed in every run, at best by 0.7 ms.

## The way to 51 ms

Each row is 90 s with a 60 s burst, on 152 machines. Each commit had a new set of machines, and sets differ by more than most changes do.

| Commit | Change | Outcome p50 | p99 |
| --- | --- | --- | --- |
| d0f77b2 | | 40.5 ms | 71.7 ms |
| ca3214f | mainly [overlapped cuts](cut-pacing.md) | 28.9 | 50.7 |
| f114ce4 | the second round of [CPU work](save-path.md); sequencers on 8 cores | 36.4, 32.3, 33.3 | 60.9, 51.2, 50.7 |

In the last set, a TCP connection between two sequencers took 2.8 to 5.8 ms, and the leader measured 13 ms from a tail's arrival to its commit. That is what the parts add up to:
up to 2 ms until the next cut, a round trip, half a flush in progress, and a flush. The flushes of a sequencer follow each other without a pause.

## What did not close the gap

The first run of f114ce4 looked like a regression, and I suspected its new limits on `GOMAXPROCS`. Cumulative, 10 s each at 60,000/s without builds; the leader moved before the third:

| Variant | p50, ms | p99, ms |
| --- | --- | --- |
| as committed | 34.3 | 52.7 |
| aggregators on 2 processors instead of 1 | 32.8 | 51.7 |
| sequencers on 8 instead of 2 | 35.8 | 54.8 |
| aggregator reports 0.8 ms apart instead of 2 | 35.8 | 52.7 |

None of that is outside the noise, and the next two full runs of the unchanged commit gave 51 ms. Then two full runs:

| Variant | p50, ms | p99, ms | p99 of single workers, ms |
| --- | --- | --- | --- |
| as committed | 32.3, 33.3 | 51.2, 50.7 | 42 to 62 |
| all three pacing intervals halved: reports, cut requests, overlap | 33.8 | 55.3 | 47 to 63 |
| five indexers instead of three | 29.4 | 53.8 | 41 to 81 |

On paper, halving the intervals saves 1.3 ms on average. The leader's share did fall to 11.6 ms, but the whole got slower. The workers split into a group at 50 ms and one at 60, which
suggests one indexer's machine queueing the doubled packets; I did not confirm that. Five indexers gained 3 ms at the median, and again a group of workers, now at 63 to 66 ms, set the p99.

**The next thing to try** follows from that split. A client keeps its first indexer until an outcome is 100 ms late, so it never leaves one that is merely 15 ms slower. Sampling a second indexer now and then would.

## Faults

In the d0f77b2 cluster, seconds without a fault had longest waits of 35 to 65 ms for an acknowledgement and 55 to 98 ms for an outcome, and the paused log server's window had 44 and 69 ms. In the f114ce4 cluster the healthy
seconds already reached 149 ms, and the pause 131 ms. The timeline is over all agents, so it bounds that server's own agents, but cannot tell them from the noise.

A destroyed machine caused waits of 200 to 530 ms in both clusters, for about 10 s, and before any spare began to copy. Its writers roll in that period, so the roll is the suspect. The copy itself
does not show in the timeline. The cause was not found.

## Highest rates

The first curve (ca3214f) reached 159,000, 313,000 and 294,000 outcomes/s with 3, 12 and 48 log servers, and then collapsed to 30,000 with 40,000 agents: see [overload.md](overload.md).

At today's limit, parsing and hashing headers is 41% of the resolver's goroutine, and needs no state. Moving it to another goroutine would leave the index writer as the limit, 1.4 times higher. It was not built:
that machine had only a quarter of its cores idle, and the limit is five times the required burst.

## The long history

| Run | Restart of an indexer | List at the head | Archive at the head | Point read p99 |
| --- | --- | --- | --- | --- |
| the first | 3.55 to 5.65 s | 195 to 310-410 ms | 295 to 650 ms | 12 to 25 ms |
| 0418251, after [the fixes](long-history.md) | 1.7 to 2.0 s | 259 to 272 ms | 357 to 618 ms | 16.6 to 16.1 ms |
| f114ce4 | 1.8 to 1.8 s | 256 to 278 ms | 276 to 667 ms | 15.1 to 20.7 ms |

The second run **was not verified**: I destroyed its machines by mistake before the replay, and so ran the third. It also showed a log server at 942 MiB, which looked like a leak. The workers had just saved their 85 MB
record files into the store, and minutes later the other log servers were at 80 to 140 MiB. The third run uploaded them after the measurement.

The empty indexer took 146 s in the first run and 388 s in the third, where the copy ran at 55 MB/s. Whether the machines or the code made the difference was not measured.

# Waits and packets between a durable record and its outcome

## Problem

On 100 servers, the median save at 20,000/s took 51 ms with 7% of the processors stolen, and 96 ms with 20%. The target is 38. The simulator had predicted 21, because its hops were short and no node was ever descheduled.
**The target is not met.** One wait of about 1.2 ms is removed, and the rest of this path is hops and a flush. The other changes remove packets.

## Method

- `scripts/count_packets.py` counts TCP segments by the roles of a connection's ends.
- `TestStageWaits` has new flags: `-stage-delay` lengthens each hop, `-stage-stolen` deschedules nodes, and `-stage-skew` gives them different clocks.
- Real processes ran on 4 cores of a busy machine. Their loopback traffic passed through a TUN device that delayed each packet by 0.8 ms and an exponential 0.3 ms.
  A temporary build logged the time of each record's messages. Each run verified.

## Where a record waits

`go test ./internal/testutil/sim -run StageWaits -v -stage-shards 9 -stage-rate 2200`, before relays and the changes below. Cells are mean milliseconds.

| Network | Durable | Merge | Request | Cut | Outcome | Median save, without its read |
| --- | --- | --- | --- | --- | --- | --- |
| hops of 0.6 ms | 9.5 | 1.1 | 0.7 | 8.1 | 1.3 | 21.0 |
| hops of 1.3 ms | 10.2 | 1.8 | 1.3 | 10.0 | 2.7 | 27.1 |
| and 12% stolen, in stalls of 2 ms | 10.5 | 2.0 | 1.8 | 10.9 | 3.3 | 29.2 |
| and different clocks | 10.7 | 1.9 | 1.7 | 12.4 | 3.2 | 30.9 |

In the third row, seven hops with their stalls and the sequencers' flush explain about 16 of the 18 ms from durable to outcome. With relayed appends that row's median is 33.5 ms, because a record takes longer to become durable.
The queue `uncut_tails` samples the age of the *oldest* tail at a resolver, so the 15 to 27 ms of the large runs are not the wait of a typical record.

## A flush held the only processor

The trace of real processes had a wait that no simulator has. The leader received a request at 318.3 ms, and sent its append at 322.5, after its own flush instead of during it.
[A quiet node runs on one processor](aligned-batches.md). A blocking system call keeps that until the runtime's monitor thread wakes, which sleeps for up to 10 ms. Sequencers and log servers are quiet at 20,000 saves/s.

A quiet node now has two processors while flushes take over 5% of its time. Three alternating runs at 400 saves/s, with 9 log servers:

| | One processor | Two |
| --- | --- | --- |
| From the request's arrival to the cut, median ms | 12.4, 12.0, 12.5 | 11.2, 10.5, 10.3 |
| µs for a save: sequencers | 827, 769, 757 | **903, 868, 857** |
| log servers | 1,137, 1,051, 1,080 | **1,209, 1,195, 1,160** |

A later series on the final rule had 11.3, 10.7 and 11.5 ms against 10.1, **11.9** and 10.3; the machine was busier in the second pair. The cost is about 0.08 cores for these twelve nodes, and none for an idle or a busy node.

## Fewer packets

**An aggregator waits up to 3 ms for its other busy shards,** for which the leader would wait anyway. Messages a second in the simulator, for the four networks above:

| | Before | After |
| --- | --- | --- |
| `ReportDurable` | 4,440; 4,245; 4,915; 8,920 | 2,660; 2,635; 2,875; 5,460 |
| `RequestCut` | 889, 851, 982, 1,785 | 532, 527, 575, 1,092 |
| Median save, ms | 21.0, 27.1, 29.2, 30.9 | 20.9, 27.2, 28.6, 30.8 |

At 3,600 saves/s the median rose by 0.2 to 1.1 ms. With three shards and relays, the mean of twelve seeds rose from 132 to 135 cuts a second.

**Every write sets `TCP_QUICKACK` to 0.** Linux leaves the delayed mode whenever a delay of 40 ms expires, and returns only if the socket sends within 40 ms of receiving.
So a client's next request carried the ACK of a response only after two short gaps in a row. Now one suffices. Pure ACKs a second from 40 agents with 15 saves/s each, in three alternating runs:

| At the | Before | After |
| --- | --- | --- |
| log servers, before relays | 904, 928, 902 | 621, 637, 611 |
| 6 indexers | 1,449; 1,498; 1,485 | 1,148; 1,249; 1,251 |

That is 0.9 packets for a save. With 60 indexers and relays it should be about 0.5, because each connection is used less often.

**A read that lacks its content also fetches the shard's queued puts,** if they are at most 64 and 128 KiB. In the burst on 100 servers, about three of four `ReadContent` calls were such reads, by subtraction of the batches, and they grow with the square of the rate.
The call replaces the next batch, and spares later reads theirs. The queue's goroutine stores the puts, so the read does not wait for that. After any error the read is repeated alone, so an unreadable put fails no other file's read.
Three alternating runs at 500 saves/s on only 2,000 files, which makes such reads as frequent as in the burst:

| | Before | After |
| --- | --- | --- |
| `ReadContent` calls a second | 201, 215, 199 | 115, 114, 114 |
| Packets a second at the indexers, with the log servers | 528, 554, 528 | 338, 348, 350 |
| Read p99, ms | 9.9, 9.5, 15.0 | 9.0, 6.7, 7.4 |

## Packets that remain

- **A sparse exchange costs three packets.** With an MTU of 60,000, a response of up to 40 KB after 0.5 s of idleness was one segment and one ACK, with no further round trip. At 1,500, and with plain sockets, 17 KB took 12 segments and 10.6 ACKs.
  No socket option delays an ACK for longer than 40 ms on a fast network.
- **The indexers' own pure ACKs,** 0.7 for a save at the steady rate and 2.5 in the burst, have three causes, by inference from the counts: responses that take over 40 ms, each `CancelCall`, and the 240,000 handshakes of the first minute.
  Keepalives need 60 s of idleness, which no connection of a campaign has. View polls were 129 a second.
- **One-way streams** get an ACK for every second small message, when the receiver empties its socket. Those ACKs are about 0.3 packets for a save in the burst, counted at both ends. Leaving a byte unread should avoid half of them, for a second system call; it was not built.
- Heartbeats and the feed's probes are about 2,000 messages a second at any rate.

## Tried, and not kept

| Option | Result in the simulator |
| --- | --- |
| The leader cuts without the last 12% or 25% of the expected tails, or waits for none | Medians of 29.0, 29.8 and 30.1 ms against 29.2. Only with different clocks did they gain, up to 1.1 ms, for up to 22% more cuts. |
| It expects half of a shard's last tails, not a third | 130 cuts a second instead of 135 with three shards, but 0.8 ms more on 100 servers with stolen time. A moving average gained nothing. |
| Every resolver requests cuts, as a bound for two | 33.4 ms against 34.5 with 10% stolen in stalls of 5 ms, and 40.1 against 40.0 with 20%. |
| A log server sends its reports before its acknowledgements | About 0.6 ms at 20,000/s by calculation, which one machine cannot show. It reorders the simulator's random draws: one of 24 seeds with slow aggregators then drained too slowly, and `TestStageWaits` had 139 cuts, against its limit of 137. |

Three options were rejected on paper, at about one hop each. Aggregators could request the cuts, but a cut could then name headers that no resolver holds, and a lost shard would block every agent.
A follower could announce a commit once it knows of the leader's flush, which changes Raft's rule. Resolving a cut before its commit needs a rollback.

## The fleet

With 32,000 slow agents on one machine, an acknowledged save had been readable only after 3.6 s at p99. At an eighth of that size, with the servers' two cores 97% busy, the oldest tail waited 16 ms at p99, and a read 31 ms for its position.
So no delay of that length appeared in the ordering or the feed. The full size was not run.

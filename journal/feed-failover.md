# When an indexer leaves its resolver, and when a client hedges

## The problem

At 85212ec, a cluster with 128 indexers served a third of the burst while most machines were half idle. Raising four timing constants took it from about 22,000 to 57,000 outcomes/s, so the cause was its own reactions:

- Each indexer probed each resolver 20 times a second and received every outcome. An idle resolver moved 10,200 packets/s.
- A feed that was 100 ms late counted as failed. The stream moved, and started inside a block of the new resolver, which then decoded 512 KiB of history for it.
- An indexer whose feed was silent for 300 ms held every read at `latest` for 200 ms, to provoke a hedge. When all were late, every read waited and was sent twice.
- A read at `latest` waited for the live stream's position, and so for the slot store's queue.

## Options for the feed

| Option | Result |
| --- | --- |
| Longer timeouts (1.5 to 2 s) | They carry the burst, and stall outcomes for 1.5 s whenever a resolver pauses. Rejected. |
| Aggregators fan the feed out | Not built. A resolver would send them every row (62 MB/s in the burst), while each of nine resolvers now sends a ninth of that. More resolvers do the same with no code. |
| **Compare with an alternative** | Chosen. The source must match another resolver's response within 70 ms and three of that probe's round trips. The round trip includes the indexer's own delay, so a slow indexer blames nobody. |

Outcomes go only to the group of the agent's slot, and a stream that starts inside a block reads only that block. The idle resolver fell to 1,414 packets/s.
In the feed's own simulation, a paused or stalled resolver is left within the same 220 ms as before, and no stream moves at latencies of 40 to 900 ms.

**A wrong guess.** The first version probed whenever a stream had not advanced for 50 ms, at doubling intervals, and I took that for a bound. Saturated resolvers advance every 50 ms, and each
advance restarted the doubling: 120 indexers sent 4,950 probes a second to the nodes that were the bottleneck (run 3 of [burst.md](burst.md)). Those probes now have a budget of one a second.

## Hedges

`planHedge` had seven lower bounds, three prices and two pacers. Now a call is hedged after three times what the alternative is expected to take. The pacers and the response hold are deleted:
with 63 groups an agent reads from each less than once a second, so they batched nothing and only added delay.

A client's budget does not protect one slow group, because the other 62 earn it. The alternative's last latency does, if the client still remembers it: it first decayed with the half-life of 2 s
that lets a slow member be tried again, and now has 10 s. That change was not measured by itself.

A lagging indexer could refuse `latest` outright, but then reads would stop with the resolvers, which released clients do not expect. So each request says whether the caller has another member to ask.

## The gain

On 50 servers of 2 cores, with 26 indexers and slots still by directory; one run each, on the same machines.

| p99, ms | Outcome at 6,000/s | Read | Outcome at 15,000/s | Read | Longest that an agent had no outcome |
| --- | --- | --- | --- | --- | --- |
| before (e28c628) | 463 | 291 | 7,270 | 5,640 | 13,157 |
| feed and hedges (54a7b4c) | 213 | 128 | 3,770 | 2,980 | 5,151 |

At 15,000/s one group was saturated in the second run, which [the slot function](slot-function.md) addresses.

## A source whose reads hang

A resolver whose reads of the history hang still reports a current position, so nothing spoke against it. In the package's simulation an idle stream never advanced. Under load it
moved back and forth between two such resolvers every 200 to 700 ms, because a keep-alive comes later than a lag check ends.

| Option | Verdict |
| --- | --- |
| Compare the sent position with another resolver's head | Rejected on paper: a head says nothing about reads, so every catch-up would move. |
| A timeout that doubles | Rejected on paper: it moves streams when all reads are slow, and discards the read in progress. |
| Request the stream from a second resolver too | Chosen. Only a Feed is evidence, and the source has a lead of 500 ms. With reads of 3 s everywhere, no stream moves, and only the first read is repeated. |

## Failovers of over 700 ms

Of 100,000 simulator seeds at 9b99979, 134 left an indexer without a position for 700 ms after its source failed. Each was replayed with the fixes switched on from that failure, so that its history stayed the same.

| Cause | Fix | Seeds that pass |
| --- | --- | --- |
| The 500 ms for a backlog counted from the probe, which comes 150 to 300 ms after the failure. | Silence counts from the source's last message. | 121 |
| Probes backed off to one a second while no alternative was current, and missed one that caught up. | At most 250 ms apart while the source is silent or behind the stream. | all 134 |

**Two wrong guesses.** Counting only from the last message failed 7 of 8 overload seeds with slow indexers, against 1 before: just after a move, that message is an old response to a probe, and the backlog is on its way.
Restarting the count at every move failed one of the 134, in which two resolvers crashed together. So only a move for lag restarts it.

## One rule

This rule replaced the mechanisms of the last two sections. It was first built and measured in d47d5f4, whose neighbouring commits may not be in the history.

On 200 machines in a burst, a killed resolver added 560 ms to the longest wait. On 100, a paused one gave reads a p99 of 557 ms. By then a stream had three ways to leave its source:
the lag check with its stop handshake, the hedge for hung reads, and a doubling timeout for a gap.

**Where the time went.** The lag check could not tell a slow indexer's backlog from a lagging source, so for 3 s after any lag of 70 ms it allowed 450 ms of silence. One short stall, which a burst has all the time,
therefore tripled the next failover. The control stride multiplies none of these timeouts. A killed process may look paused until its connections close; that was not measured.

**The change.** `FeedStatus` echoes the time of the last probe. So the indexer compares what the source had *when it was probed* with what another resolver had earlier, however long the response queued behind a backlog.
That needs no allowance for a backlog and no stop handshake. A source that sends nothing is hedged, whatever the reason, so silence, a hung read and a lost message are one case.

The longest time without an outcome after a pause of the source, in the package's simulation, over 15 phases of the timers (`TestPauseOfTheSourceIsShortAfterAnyHistory`):

| Before the pause | a355402 | Now |
| --- | --- | --- |
| a steady stream | 183 ms | 169 ms |
| ten stalls of the ordering, which spend the budget of probes | 278 ms | 206 ms |
| one stall of the source, of 200 ms | 495 ms | 171 ms |

The 206 ms are the keep-alive interval, the allowance, a tick and two round trips. A tick of 20 ms instead of 25 did not shorten them.

On real processes: `cutlog dev --indexers 12 --resolvers 5`, and 200 campaign saves/s from 30 agents. Cells are the longest wait for an outcome, in milliseconds, in three alternating, verified runs.
The machine's load average was 31 to 303, and the change has not run on many machines.

| Fault | a355402 | Now |
| --- | --- | --- |
| none | 49, 23, 135 | 48, 31, 57 |
| a resolver paused for 2 s | 139, 148, 101 | 66, 107, 131 |
| the same, 1 s after another was paused for 250 ms | 338, 258, 406 | 127, 125, 142 |
| a resolver killed | 47, 56, 54 | 21, 205, 39 |
| an indexer paused for 2 s | 140, 104, 138 | 107, 110, 117 |
| an indexer killed | 37, 32, 23 | 23, 36, 40 |

The 205 ms are unexplained; the load average rose from 31 to 217 during that run.

| Overload, every indexer slow; means of 20 seeds | Capacity | Goodput at twice that | At ten times | Seeds that fail |
| --- | --- | --- | --- | --- |
| a355402 | 181 | 187 | 192 | 1 |
| now | 182 | 182 | 193 | 0 |
| with a tick of 20 ms, which also makes the simulator query the head more often | 179 | 178 | 179 | 1 |

In the four seeds that were traced, no stream of a slow indexer moved after the start. With every resolver slow, two seeds had 11 and 35 moves, those at the start included.

| Option | Verdict |
| --- | --- |
| Only moves, with a timeout that doubles | Rejected on paper: it discards slow reads, and moves streams when all are slow. |
| Only hedges: the first message wins | Rejected on paper: a source that lags but advances keeps winning. |
| Count a stall from the probe's start, to save a round trip | Tried. For a gap that probe may be a second old, so reordered messages restarted the stream. |
| Restart the stall's clock at each hedge | Tried. The recorded delay was then a third of the real one, and every slow read was done twice. |

**Controllers.** The timeout for a gap is deleted. The feed keeps one, the usual stall: without it `TestNoStreamMovesWhileAllHistoryReadsAreSlow` finds later reads of 3 s requested twice, and with it only the first.
The puller's batch size stays too. It is a bisection: with one unreadable put among 5,000, it stores 4,999, and 4,096 without it, while the rest of that shard's queue is retried for ever.

**A cost.** A resolver whose reads hang is tried again after 3 s, not 30, and each try can stall the stream for one timeout. The feed's code is no shorter: 1,125 lines before, and 1,109 now.

### The port

Two fixes had been made on the old rule meanwhile, and both had to be stated again.

- **A large message that is arriving** stops the stall's clock. A source that responds that it lags is still left, unless it has already sent the stream's next message. The old rule needed a stop of both lanes for that.
- **Stored slots of another history.** One of 144 divergence cases then discarded its slots twice. The live source's vote against the slots expired at the very moment at which the majority was first asked, so
  the live stream was not reset, and fed the rebuild. The old rule had the same race, which its timing hid. The disputed head now counts as that vote, and 2,520 cases pass.

In a campaign burst of 600 saves/s on 4 shared cores (`scripts/bench_saves.py campaign --fault`, one verified run each), the longest save took 65 ms without a fault, 137 with a paused resolver,
136 with a paused indexer and 118 with a killed one. [The manual](earlier-figures/faults.md#with-resolver-nodes) has the other faults. No resolver was busy in these runs, and none ran on many machines.

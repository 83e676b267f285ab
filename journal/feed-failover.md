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

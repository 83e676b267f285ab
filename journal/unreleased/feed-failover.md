# Additions to [feed-failover.md](../feed-failover.md)

**Not in the product.** Commit d47d5f4 has the code that this entry describes; the other commits that it names may not be in the history.

The next two sections describe mechanisms that one rule has since replaced.

## One rule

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

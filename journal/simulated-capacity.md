# Finite capacity in the simulator

## Problem

85212ec carried 20,000 saves/s on separate machines, and gave 18,000 to 29,000 outcomes/s when it was offered 60,000. Finding that took hundreds of machines.
The simulator could not show it, because its nodes were infinitely fast.

## The model

A node has one processor, which charges for each message and byte, for resolving, and for reads of the history. Connections keep their order.
A seed has 30 agents. It first counts the bottleneck's work at 150 saves/s, and then draws service times that make it 90% busy at that rate.
A byte therefore costs hundreds of times its real time or more. **The model finds work that slowness adds; it does not predict real rates.**
[simulator-coverage.md](simulator-coverage.md#overload) has the checks.

| First version | What went wrong | Now |
| --- | --- | --- |
| The six colliding paths of the other seeds | Searches for winners took a third or more of a resolver's time, and one group got most rows. | 32 files in separate directories |
| A message is read in one piece | One feed message blocked an indexer for 3.9 s. | slices of 10 ms; limits in bytes shrink by 128 |
| One queue for reads and writes | 15 readers starved a log server's reports: about 250 acknowledgements and 130 positions a second. | two queues that take turns |
| Writers get slices of 50 ms instead | One seed had an election, probably because five such slices exceed the timeout of 130 ms. | |
| Goodput over 4 s | It mostly measured the onset: until the first late outcome, writers send ten times the capacity. | up to 10 s |
| The capacity is the best goodput of the ramp | The last step counted a rate that the busiest group could not sustain. | the best that leaves the queues empty |

Each of these changes followed failing seeds, and the last two made the check easier to pass. The figures below are for the final form.

## Goodput

Outcomes a second. 85212ec ran the same scenario, and continued past failed checks. Each version measures its own capacity; the search stops near 290.

| Slow role | Seed | 85212ec: capacity | 2 times | 10 times | Now: capacity | 2 times | 10 times |
| --- | --- | --- | --- | --- | --- | --- | --- |
| resolvers | 1 | 289 | **216** | **216** | 236 | 234 | 223 |
| | 11 | 248 | **154** | **114** | 291 | 348 | 326 |
| | 21 | 290 | **219** | **200** | 234 | 250 | 240 |
| | 31 | 210 | **144** | **119** | 286 | **251** | not reached |
| | 41 | 198 | **143** | **123** | 252 | 278 | 265 |
| indexers | 2 | 180 | **107** | **123** | 184 | 186 | 184 |
| | 12 | 176 | **115** | not reached | 180 | 179 | 177 |
| | 22 | 164 | **76** | not reached | 172 | 178 | 180 |
| | 32 | 180 | **100** | **130** | 178 | 190 | 209 |
| | 42 | 165 | **87** | **86** | 191 | 192 | 189 |
| log servers | 10 | 184 | 229 | 213 | 246 | 279 | 273 |
| | 50 | 216 | 225 | **172** | 202 | 223 | 191 |
| aggregators | 3 | 160 | 172 | 278 | 284 | 565 | 977 |

85212ec failed all ten seeds with slow resolvers or indexers, and eight of them had not finished after 400 s. With slow log servers it starved an agent in three seeds of five.
With slow aggregators it passed all five. The new code passed 99 of seeds 1 to 100. It was measured just before the last changes to probes and reports; any change of a message gives each seed other figures.

## What it found in the new code

The rules of [late-is-not-dead.md](late-is-not-dead.md) and [rounds.md](rounds.md) failed too at first. Unless noted, each effect is that of the final code without this one fix.

| Reaction | Why it was wrong | Effect | Fix |
| --- | --- | --- | --- |
| An indexer moves to a resolver that is ahead | A probe overtakes a backlog, so the other one always looks better to a slow indexer. Each move sent the backlog again. | an agent starves | The source stops first. |
| A writer rolls when no replica responds to its query in 100 ms | The query waits behind the records. Each roll sent them again. | needless rolls; in one seed an agent starved | 1.6 s, unless one replica is clearly faster |
| A resolver subscribes to a standby aggregator that is ahead | Of two overloaded aggregators, one always is. | 123/s of 150 | only while the primary is silent |
| A resolver fetches a header that is 40 ms late | It was still unread, in that resolver's own queue. | 243/s of 279 | The delay follows that of recent fetches. |
| A writer compares indexers only while it gets no outcome | One that is seconds behind still sends them steadily. | seed 67 kept a backlog for 8 s | also when outcomes are 1 s late |
| The leader yields when a node misses its acknowledgements | They waited behind the cuts to one slow resolver. | an election in one of three seeds, with an earlier model; none in 33 with the final one | Any message counts. |
| While aggregators are late, a resolver accepts a segment's direct reports in one second of 8 | The aggregators' queues were longer still, so a segment waited up to 7 s. | an agent starves in 1 of 13 seeds | one second of 4 |

Without the writers' window, seed 1 gives 239/s of 279, and with timed resends seed 10 gives 173 of 210. These two, the first four rows, and an absolute lag timeout remain as mutants.

The fixes cost time in rarer faults. A shard that is silent on all three replicas is left after about 2 s instead of 0.4 s.
An indexer that was behind in the last 3 s leaves a paused resolver after 450 ms instead of about 200 ([feed-failover.md](feed-failover.md)).

## The seeds with slow indexers

Later, 4 of the first 32 such seeds failed. A trace of each writer's window and subscriptions showed three causes. The changes were added in this order.

| Cause | Evidence | Change | Seeds that then passed |
| --- | --- | --- | --- |
| An indexer that advanced behind its peer looked like a stopped history | Four writers removed their windows, each with up to 120 waiting saves | Any indexer's own advance counts | 12, 312 |
| A move ended the old subscription, while the new one's lookup waited behind the feed's backlog | Two moves in a second, and then no outcome | The old subscription lasts until the new one delivers | 262 |
| A window of 2 advanced by single records, each with its own messages | Saturated indexers gave 158/s of 178 | It advances by pairs | 222 |

The pairs exposed a needless move in `TestGoodputStaysAtCapacityUnderTenTimesTheLoad`: the response to an earlier query made one indexer look far faster.
A response now counts against another indexer only if it came 20 ms after that one's last message.
With all four changes, 99 of the first 100 such seeds pass. A smaller feed window would merge a backlog's messages too; it was not tried, because its acknowledgements cost messages at every load.

## Tried and removed

- **Staying 20 times as long as the last move took.** The first move alone repeated seconds of backlog: 63 to 89 outcomes/s at ten times a capacity of 166 to 191.
- **Comparing indexers when outcomes are 400 ms late.** The windows hold a common overload at that lag, and the queries took 30% of the goodput in `TestGoodputStaysAtCapacityUnderTenTimesTheLoad`.
- **A longer stall before a writer removes its window.** No seed of 33 needed it once the feed was fixed.

## Misses

- Seed 92 reaches 88%. Its busiest indexers are saturated by the feed and the outcomes, and no writer moves. Saves that wait in a writer lose more often:
  the conflicts in an outcome rise from 0.45 to 1.4, so each position costs more bytes than when the capacity was measured.
- Which seed misses changes with every change of a message. At 5be35d0 it was seed 90, with 87%. At 0ae13cc it is seed 37: behind one saturated indexer, the backlog drains steadily, but at 74 outcomes a second instead of 91.
  At c7210d8 it is seed 90 again, alone among 100: with slow log servers, 170 outcomes a second at ten times a capacity of 195. The test had been deleted because seed 92 passed, which shows no fix.
  None is a stall, so nothing was tuned. `TestKnownIssueOneOverloadSeedMissesItsRate` runs the current one.
- Seed 31 reached 88% in the table above, and passes now. One resolver ended up with more streams than the others, and stayed about 400 ms behind: enough to shrink the writers' windows, and too little to move a stream.
- Slow sequencers, and most single slow nodes, never limit the rate. Those seeds check only elections, starvation and recovery.
- Slow aggregators cause no backpressure, because resolvers fetch around them. Their queues take up to 50 s to drain, and meanwhile saves took up to 250 ms.

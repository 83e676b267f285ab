# The tail of point reads

**Not in the product.** Written and measured in d47d5f4, which was never released. [The port of its archive](archive-port.md) left out its speed work, which had not been measured on the release.
So the rows marked *kept* describe d47d5f4. The product has the old rule, with a hedge after at least 20 ms, and an indexer still chooses its resolver by its node ID.
The second finding was fixed later in another way: [a node is suspect](overloaded-group.md#changes) only if another overtook it in under half its time. Commit e53bf76 is not in the history.

## Problem

On 200 servers a read at `latest` had a p99 of 31 to 49 ms, and 120 ms in a burst, and a save makes 2.6 reads. A client reads from each of 42 groups only every 1 to 3 s, so it knows little about any member.
A later trace put most of the burst's tail in the load generator's garbage collections: between them the p99 was 25 to 30 ms. **The changes below gain about 5 ms on one machine, and were not measured by themselves on many.**

Reading the code found:

- The hedge came after at least 20 ms, and after three times the alternative's last latency, which could be many seconds old.
- An overtaken node that sends nothing more is *suspect*, and its calls were hedged after 20 ms, free of the budget. For a client with few reads every overtaken node is suspect, also when the whole group is late.
- An indexer chose its feed's resolver by its node ID. With 60 indexers and four feeding resolvers, 8 of 20 groups had two members on one, so its pause stalled both a read and its hedge. Now none has.
- A hedge rarely needs a handshake, because a client connects to the whole group after three reads. Idle connections closed after 2 to 4 minutes, which only a slow agent noticed.

## A model

A throwaway discrete-event model had 4,000 clients and 14 groups of three 2-core servers, with background jobs and log-normal stalls of median 11 ms. 15% of the servers lose a fifth of their time, and 3% of the reads are slow on every member.
Its parameters are guesses, tuned until the old rule gave a steady p99 of 30 ms. Cells are p50 and p99 in ms, and hedges for 100 reads, from single runs. The last three columns are bursts, and two count only the slow group's reads.

| Rule | Steady | Burst | One group at 72% speed | All at 72% | One member at 45% |
| --- | --- | --- | --- | --- | --- |
| No hedges, a random member | 3, 69; 0 | 3, 144; 0 | 28, 548; 0 | 20, 521; 0 | |
| The old rule | 3, 30; 5 | 3, 64; 6 | 146, 480; 35 | 23, 267; 7 | 22, 189; 38 |
| **Kept** | 3, 28; 7 | 3, 57; 8 | 88, 377; 28 | 22, 246; 5 | 16, 193; 29 |
| without the group's last read | 3, 27; 8 | 3, 57; 10 | 980, 1,919; 171 | 24, 277; 7 | 22, 172; 50 |
| without the estimate for the kind of call | 3, 23; 10 | 4, 50; 18 | 133, 545; 37 | 36, 337; 33 | 18, 232; 46 |
| with the server's mean latency, sent in each response, to choose a member | 3, 28; 7 | 4, 60; 8 | 159, 464; 38 | 54, 551; 5 | 17, 196; 30 |
| First attempt (e53bf76): a random member, and a hedge at the 88th percentile | 3, 25; 9 | 4, 52; 11 | 85, 408; 30 | 24, 261; 10 | 17, 192; 32 |
| the same, choosing by each node's last latency | 3, 25; 9 | 3, 52; 11 | 104, 458; 31 | 26, 266; 11 | 16, 176; 31 |

A load signal from the server was not built. A client's copy is seconds old, and all clients hold the same value, so they move together; their own noisy samples spread them out.
Used for the hedge delay instead, the signal gave the lowest steady p99, 22 ms, but 511 ms with one slow member. A server that refuses hedges while it has a queue gained little (874 ms instead of 1,042 at the median of a saturated group), because the refusal has a cost too.

## Real processes

One group of three indexers had one core each, on an otherwise idle 32-core machine. 1,000 agents offered 600 saves/s for 30 s, with TLS, so each read about 1.4 times a second. Old and new alternated.
Cells are the p99 of reads in ms, and the share of requests that were cancelled.

| Disturbance | Old (f23ab09) | First attempt | **Kept** |
| --- | --- | --- | --- |
| Random stops of median 11 ms: one member about every 70 ms, the others every 400 | 23, 23, 27; 3.5% | 26, 25, 19; 5.5% | 19, 19, 18; 5.3% |
| 12 busy loops on one member's core | 24, 27, 24; 2.6% | 44, 23, 54; 7.4% | 22, 18, 25; 5.0% |
| 6 busy loops on every member's core | 26, 26, 26; 0.8% | 29, 30, 28; 6.8% | 28, 24, 27; 3.3% |
| One member paused for 2 s, and later another killed | 23, 22, 21; 1.5% | 18, 13, 13; 1.5% | 36, 14, 14; 1.6% |
| The longest read in that row, ms | 119, 125, 46 | 60, 43, 47 | 188, 53, 81 |

Three more runs of the old code are not in the table. The first run on each of two new machines had a p99 of 86 to 340 ms in every row, and one run timed out for an unknown reason.
The lower floor costs something: when all members are slow, 3.3% of the requests are wasted instead of 0.8%. With one member behind 12 busy loops, every variant had a p99.9 of 330 to 410 ms, which is unexplained.

## The gain of each controller

| Controller | Gain |
| --- | --- |
| Latency of each kind of call | In the model with all groups slow: 5 hedges for 100 reads instead of 33, and a p99 of 246 ms instead of 337. |
| Last latency of each node, for the group's hedge delay | In the model with one slow group: 28 hedges instead of 171, and a median of 88 ms instead of 980. |
| The same, for the choice of a member | In the model with one slow member: a p99 of 176 ms instead of 192; with a slow group it loses, 458 against 408. The first attempt, which lacked it, was worst in the busy-loop row, but also hedged earlier. |
| Budget | None for the model's clients: the probes alone cover their hedges. It serves a client with many calls at once, such as a gateway. See below. |

One client and mock nodes, over real connections, in three runs:

| Load | Attempts with the budget | Without |
| --- | --- | --- |
| 200 calls for 1 s, which two nodes refuse | 215, 215, 215 | 3,096, 3,184, 3,183 |
| 1,800 calls, 900 at once, to three nodes that each serve one at a time | 1,902, 1,909, 1,924 | 2,999, 2,741, 2,713 |

## Wrong guesses

- That delayed acknowledgements stall a large response on a quiet connection for 40 ms. On loopback, after 700 ms of silence, the 97th percentile was at most 5 ms for every size from 2 to 600 KB.
- That the choice of a member hardly matters, as the model said. Its stalls are short and independent, while a real node behind busy loops stays slow.

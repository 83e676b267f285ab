# The writer's timing: late is not dead

## Problem

The writer and the coordinator had 52 named durations, and the pacer four more. A timeout resent records, subscribed on a second indexer, or rolled. So an overload needed
its own state to suppress those reactions, and that state was wrong under a light load: three flushes of 50 ms entered it, and a save then waited 10 s for two paused replicas.

## Decision

A timeout only sends a small query, and the response says whether something is lost, late or silent. No state of overload is needed, and 22 durations remain.

| Mechanism | Kept? | Its own effect, in virtual time |
| --- | --- | --- |
| Window on records without an outcome | yes, with one threshold instead of three | At ten times the capacity, 739 requests wait at the servers after 25 s, and 225,876 without it (`TestGoodputStaysAtCapacityUnderTenTimesTheLoad`). |
| Timeouts follow the recent peak delay | yes | 100 outcomes that each take 300 ms cause 6 queries, and 400 without it. In the test above, an agent then starves. |
| Pacer, and its longer timeouts | no | It had been measured only together with the suppression of resends and rolls ([campaign-tuning.md](campaign-tuning.md)). |
| Second subscription | no | It doubled the outcomes sent exactly when they were late. |
| Resend of a record, or of a forwarded save, after a timeout | no | |

- `QueryTail` cannot find a loss: a flushed tail looks the same for a lost record and a slow disk. `QueryAppend` also counts the records in memory. It follows a large
  record on the bulk connection, or it would overtake it and report a loss.
- The window's threshold rose from 150 to 400 ms by calculation. Two records in 200 ms are 10 saves/s, and an agent makes 15 in a burst.
- The first version let the timeout decay during a long wait, until 20 ms of silence moved a subscription. An overload of 400 agents then had 1,719 and 2,289 subscriptions.
  The allowed silence now grows with the wait. That run was not repeated.

## Real processes

Single runs, on a machine with a load average of 60 to 130. The longest wait for an outcome, with 40 agents on their own connections and 200 saves/s:

| Fault | 85212ec | Now |
| --- | --- | --- |
| indexer paused | 121 ms | 106 ms |
| indexer killed | 27 ms | 39 ms |
| log server paused | 9 ms | 10 ms |

**The overload runs decide nothing**, because other work shared the servers' cores. They preceded the last fix above. Outcomes a second:

| Servers' cores, offered saves/s | 85212ec | Now | With a threshold of 150 ms | With at most two batches in flight |
| --- | --- | --- | --- | --- |
| 2, 50,000 | 18,759; 28,892 | 17,866; 24,075 | | |
| 1, 25,000 | 2,773; 1,886 | 7,160; 557 | 4,307 | 1,481; 3,464 |

On two cores, the new code took longer to reach its rate in both runs, and an agent waited up to 13.1 and 4.7 s, against 4.8 and 4.2. On one core every variant starved an agent for over 11 s, and the run with 557 had 25 elections.
The pacer's batches may have saved packets there. If a quiet machine confirms that, limiting the batches in flight would restore them without a timer.

## Review of the replaced tests

| Test | Verdict |
| --- | --- |
| The pacing tests of the writer and the transport, and `TestTaskCanShareThePreviousTurn` | Their mechanisms are deleted. `TestReplicasThatAreAllLateGetNoResendAndNoRoll` covers the resends and rolls under overload. |
| `TestSlowReplicasGetFewRetransmissions` | Stricter: no resend in 10 s, instead of three in 4 s. |
| `TestLateOutcomeMovesTheSubscription` | Its successors checked neither the new cursor nor the stop at the former indexer. `TestMovedSubscriptionStartsAtTheNextOutcomeAndStopsTheFormerOne` restores both. |
| `TestGapIsUnknownWhileAnEarlierForwardMayArrive` | As strict. A reported loss now causes the second forward, instead of a timeout. |
| `runLoad` | As strict. It responds to the new queries, and a new case keeps the indexers silent. |
| Waits that name other constants | The durations are equal. |

## Controllers and merged timeouts, in d47d5f4

Written and measured in d47d5f4, which was never released. Both controllers are in the product. **The merged timeouts are not,** because [the port](archive-port.md) left them out: the product has the column *Was*.

### The other controllers

Each was replaced by its least value, and run in virtual time.

| Controller | Load | With it | Without it |
| --- | --- | --- | --- |
| Peak delay of acknowledgements | `TestOverload`, 10 seeds in which every log server is the bottleneck: mean outcomes/s at 2 and 10 times the capacity | 210, 202 | 205, 199 |
| | the same with 240 agents, 5 seeds: rolls | 2 to 19 | 28 to 54 |
| Timeout of pulls | 20 responses that each take 2 s (`TestSlowPullsAreRarelyRepeated`) | 23 responses, 47 s | 41 and 81 s if it only doubles; if it is fixed, 4 records in an hour |

Both stay. With 240 agents, each has under one save a second of the capacity, and all ten runs ended early, because an agent had no outcome for 5 s.

### Fewer timeouts

The writer went from 14 named durations to 9, the coordinator and its runner from 9 to 6, and the replica from 8 to 6.

| Was | Is | Cost |
| --- | --- | --- |
| Direct connections close after 200 ms, or a minute if needed twice; degraded segments are probed, and relays avoided, for 8 s | the 15 s of renewals | A client that bypassed its relays keeps three connections longer. |
| The search slows once followers have confirmed the leader for 200 ms | each step waits half of the time so far | By calculation, a step during an election is up to 60 ms later. |
| A request is lost after 500 ms; a save waits 300 ms for a takeover | the 400 ms of a failover; 1 s for a request to the leader, which the search repeats anyway | A save waits 100 ms longer for a takeover without a leader. |
| A lookup's round of 50 ms; the check of a gap after 10 ms | the search's 40 ms; the least retry interval, 20 ms | An agent that returns to a former gateway waits 10 ms longer. |
| The replica's three intervals of 300 ms; its stalls of 5 s and 10 s | one of each | Records behind a gap stay in memory 5 s longer. |

Two merges failed their tests, and were dropped. With 400 ms as the search's threshold, a busy leader got 20 requests in 2 s, where the limit is 15. With 400 ms for a request to the leader,
a tenth of 1,000 logs repeated theirs within 320 ms.

# Additions to [late-is-not-dead.md](../late-is-not-dead.md)

**Not in the product.** Commit d47d5f4 has the code that this entry describes; the other commits that it names may not be in the history.

## The other controllers

Each was replaced by its least value, and run in virtual time.

| Controller | Load | With it | Without it |
| --- | --- | --- | --- |
| Peak delay of acknowledgements | `TestOverload`, 10 seeds in which every log server is the bottleneck: mean outcomes/s at 2 and 10 times the capacity | 210, 202 | 205, 199 |
| | the same with 240 agents, 5 seeds: rolls | 2 to 19 | 28 to 54 |
| Timeout of pulls | 20 responses that each take 2 s (`TestSlowPullsAreRarelyRepeated`) | 23 responses, 47 s | 41 and 81 s if it only doubles; if it is fixed, 4 records in an hour |

Both stay. With 240 agents, each has under one save a second of the capacity, and all ten runs ended early, because an agent had no outcome for 5 s.

## Fewer timeouts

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

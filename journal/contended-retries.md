# Contended retries: an advisory queue at the indexer

## Problem

`Update` retried after a random exponential delay of at most 250 ms. 800 agents that each appended a line to one file needed 18,496 attempts, and every attempt keeps a position.
The goal was at most 3 attempts each, and 10 s in all, without changing the conflict rule and without a lock.

## The limit

Each applied version needs one cycle T, from a read to its outcome, so 800 edits take at least 800 T. No client can pipeline on another's change, because a base is a position.
If attempts arrive at random, at a rate of g for each T, a success costs 1 + g attempts and T (1 + 1/g). So a random delay trades attempts for time, however much it knows, and the worst agent needs several times the mean.
Only an order gives 2 attempts and T together.

## Options

All ran on one development cluster that shared 3 cores with its clients, on a machine with other work, so the times are indicative. There were 800 agents on 100 Go clients, and the options alternated three times.
An idle cycle took 2 to 4 ms. [patches/contention-backoff.patch](patches/contention-backoff.patch) has the program and both backoffs.

| Option | Seconds | Mean attempts | Most attempts |
| --- | --- | --- | --- |
| The earlier backoff | 8.6, 8.1, 8.8 | 22.8, 21.3, 23.7 | 39, 36, 41 |
| A backoff that knows n, uniform up to 2nT/g, with g = 0.5 | 14.4, 8.4, 9.0 | 2.3, 2.9, 2.5 | 6, 12, 8 |
| the same, g = 1 | 9.1, 7.8, 7.3 | 3.7, 4.4, 4.5 | 15, 20, 19 |
| the same, g = 2 | 7.3, 7.8, 5.6 | 6.1, 5.9, 7.1 | 27, 28, 34 |
| **The queue** | 4.8, 5.5, 3.8 | 2.00, 2.00, 2.00 | 3, 3, 3 |

The informed backoff read the exact n from shared memory, and was given the idle T. A real one would have to estimate both.

| Other loads, one run each (seconds; mean attempts) | Earlier | Informed, g = 1 | Queue |
| --- | --- | --- | --- |
| 50 agents whose edit takes 100 ms | 6.5; 14.0 | 12.7; 2.6 | 5.2; 1.98 |
| 50 agents, 16 updates each, in a closed loop | 5.9; 3.8 | 6.4; 3.5 | 5.9; 2.00 |
| 800 agents, of which all but the winner give up when they see the file | | | 1.0; 1.88 |

| Python: 8 processes of 100 threads | Seconds | Mean attempts | Most attempts |
| --- | --- | --- | --- |
| The earlier backoff | 30.5, 35.6, 39.3 | 52, 52, 59 | 92, 90, 100 |
| The queue, hedged as any long poll | 6.1, 6.0, 5.9 | 2.00, 2.00, 2.02 | 4, 5, 4 |
| **The queue, hedged 200 ms later** | 6.4, 6.5, 5.9, 6.1 | 2.00 to 2.01 | 3, 3, 3, 3 |
| the same, with a least stall timeout of 250 ms instead of 100 | 6.8, 8.9, 6.8, 5.8 | 2.00 | 3, 3, 3, 3 |

The second row was a wrong guess: the transport's usual hedge looked free. But the other indexer has an empty queue, so each hedge was an extra turn. The Go rows were measured with it.
The cost of the later hedge is that the first retry beside a paused indexer waits about 0.3 s.

## The design, and what it avoids

- **A turn ends when the file changes.** The indexer sees that first, and the client sends no release. So an HTTP client needs one request, and one that dies needs no cleanup.
- **A stall doubles the turns.** With a fixed lease, 799 agents that give up would hold the queue for 799 leases: 80 s at 100 ms. Doubling took 1.0 s. An explicit release would not cover a crash.
- **The waiters choose the stall timeout,** as twice their own attempt, and the shortest counts. Slow editors do not collide with each other, and no client can make another wait longer for a stalled turn than that one chose.
- **The rank is the position of the first loss,** and is in every request. A repeated poll, a failover to another gateway or indexer, and a second loss all keep it, so the indexer needs no identities.
- **There is no backoff beside it.** If the queue fails, the call has already taken a second, and the client retries at once.
- **The logic is in `reader.WaitForTurn`.** The gateway's `turn` route calls it, so Python only polls. It is a route of its own because `update` needs it too, and because `rebase` must change nothing.

Not built: a rank that each loser computes from the path's history. It needs no state at the indexer, but n losers would each list n changes, and then poll.

The queue is not in the simulator. It has no effect on any outcome or stored state; its tests run on a virtual clock, and `test/rebases` pauses each indexer under it.

## What remains

A first attempt does not queue, so under a steady load about half of the turns lose to a newcomer. A change of several files queues only on the one with the newest winner.

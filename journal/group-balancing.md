# Dividing a group's reads by its members' load

## Problem

On 100 servers, three or four of 60 indexers had lost 40 to 56% of their machines at any time, and which ones changed within a minute. Clients read from their zone's member whatever its speed.
Each uses a connection about twice a second, so it left a slow member only after three late reads, and returned seconds later. Hedges did the balancing, and each costs as many packets as a read.

## Design

The members of a busy group exchange their loads five times a second. Each compares its *pressure* with the lowest, and a PI controller sets the share of its reads that should go elsewhere.
Every response carries the shares of all members, and a client draws a random number for each call. A group that is not busy sends nothing.

| Choice | Why |
| --- | --- |
| A share, not a latency | [An earlier model](read-tail.md#a-model) rejected a signal from the servers, because all clients move together to the best member. A probability moves only as many as needed. |
| The whole group in each response | A client that has left a member hears nothing more from it. |
| Utilization is used ÷ (used + idle) | It excludes stolen time and the network's work outside the process, and reaches 1 when the machine has no idle time. |
| Plus the logarithm of the delay | Saturated members all have a utilization of 1, and a CPU quota leaves the machine idle. Late timers measure the stalls that precede the admission queue. |
| The queue's length ÷ its rate, not its past waits | With past waits, a slow member's queue swung between 0.3 and 17 s in a long overload. With this, and a term that is linear in the delay, the members stayed within about a factor of three. |
| No least share | At first 5% stayed. A member with no time to spare made them wait for seconds. |
| Outcome subscriptions move only after all reads | A move costs about eight packets and a lookup. Their gain was not measured apart. |

### Hedges

The wait before a hedge grows with the alternative's utilization and delay. That was not enough: on 100 servers, the members of a saturated group still received 1,200 messages a second more than they answered.
A fast agent's reads wait for several rounds, and so for more than three times the mean; and an overtaken member was suspect, which allowed a hedge after 20 ms.
Now no read is hedged between two members that report 50 ms, unless the first is about ten times slower. In one pair of runs on one machine, that took cancellations from 108 to 53 a second, over a burst that began without a backlog.
The cost: if a member of such a group stops, its reads wait until the others omit it, after a second, and the client has heard of that.

## One machine

`scripts/bench_slow_indexer.py` gives each of three indexers its own core, of which a real-time process takes a share. One has half the speed. Each client reads about twice a second.
Both variants are one commit, with the balancer off and on. They alternated on a shared machine, before the last rule for hedges, and every run verified.

| Three runs | Off | On |
| --- | --- | --- |
| **With a network's cost:** p99 of a save in the burst, ms | 238, 158, 137 | 135, 93, 112 |
| cancellations/s | 161, 111, 111 | 20, 18, 18 |
| the same with a fast member paused for 2 s (one run): p99, and its worst second | 201, 377 | 168, 279 |
| **Loopback** (`--free-share 0.24`): p99, ms | 414, 207, 975 | 352, 1,016, 885 |
| cancellations/s | 212, 198, 280 | 63, 97, 99 |

For the first rows, a patched indexer computed for about 100 µs in each read from a socket, twice that in each write, and 28 µs for a KB, with `--free-share 0.7 --rate 150 --burst-rate 450 --agents 450`.

**On loopback the p99 did not improve, and was worse in three of six pairs.** Three of the six compared 9f3dbb30 with the first version: 459, 410 and 365 ms against 958, 2,687 and 291.
There the feed alone nearly fills the slow member, and all three flush their memory tables in the same seconds. That saturates the whole group, and sets the p99. The slow member then gets reads back, overshoots to a queue of a second,
and hedges no longer rescue them. Flushing at different times might help; it was not tried.

The exchange costs a busy indexer about 40 packets a second. At the steady rate of these runs that is 0.6 to 1.3 for a save; at full size it is 0.1.

## 100 servers

In a run of 021f3445, which has balancing but neither the last rule for hedges nor [the newest reads first](newest-reads-first.md), the members of a group had equal utilization at rates that differed 2.5 times.
The burst still had a p99 of 19 s, because three to five whole groups saturated while the median indexer was 82% busy.

## Not built: balancing between groups

- **Moving slots by load.** Slow machines change within a minute. A move copies the slots' content from the saturated group, and each step redirects every client. It was not measured.
- **Subscribing at another group.** Outcomes are an eighth of what an indexer sends in a burst, and another group must poll the resolvers for them, which were 89% busy.

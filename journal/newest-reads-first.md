# The newest reads first

## Problem

On 100 servers, an overload raised conflicts from about 29% to 41%, and reads from 2.3 to 3.4 a save. It outlasted the burst by a minute.
[Letting repeated reads pass](overloaded-group.md) had not ended that. Clients take turns, and with 4,000 of them one round takes over a second.
So **every** first read of a saturated group is late, and every edit of several files that touches the group loses at least once.

## A model

A throwaway discrete-event model had 4,000 agents with 16 edits each, the campaign's mix and popularity, and 20 groups, each one queue. Without overload it loses 26% of the saves, and 189 servers lost 29%.
The burst lasts 30 s. Cells are applied saves a second in its last 20 s, and the p99 of a save in seconds. Each is one run. With ample capacity they are 44,600 and 0.11.

| Order at an indexer | One group of 200,000 reads/s at 73% | 160,000 reads/s, groups ±12% | 120,000 saves/s on 200,000 reads/s |
| --- | --- | --- | --- |
| turns, without passing | 28,200; 128 | 17,300; 105 | 16,800; 154 |
| turns, and repeats pass (before) | 39,000; 24 | 33,300; 28 | 37,400; 75 |
| the same with three passes for each turn | 38,900; 23 | 34,700; 23 | 40,400; 58 |
| all reads of edits of several files pass | 42,200; 14 | 26,800; 44 | 35,800; 64 |
| a client holds new edits while a read is 30 ms old | 33,400; 28 | 32,000; 33 | 38,100; 74 |
| newest first | 44,500; 0.5 | 41,600; 23 | 47,700; 53 |
| newest first, but every eighth start is the oldest | 44,100; 11 | 36,300; 20 | 39,500; 59 |

My first guess was that repeats ran out of credit, since they are over half of all reads. More credit gains at most 8%.
A limit in the client shortens the queues, but its reads for one slow group then hold back those for all others.

Newest first defers only the excess, and all other edits keep their short windows. But a read may then wait for the whole overload, and **a short bound on that is worse than no change**:
the reads that reach it displace as many new ones, each of which spoils another edit. The slow group has 78% here.

| Newest first, with | One slow group | 160,000 reads/s | 120,000 saves/s |
| --- | --- | --- | --- |
| (before) | 40,000; 20 | 33,300; 28 | 37,400; 61 |
| a bound of 2 s | 40,200; 37 | 19,800; 56 | |
| 5 s | 44,200; 5.1 | 36,700; 35 | |
| 10 s | 44,400; 1.0 | 40,600; 15 | |
| **10 s, only from a backlog of 0.5 s on, and repeats still pass** | 44,400; 7.1 | 38,100; 19 | 44,900; 47 |

The load ended 25 s after the burst in these runs, and 60 s after it in the first table. The 0.5 s cost some of the gain. They are there for stalls, which the model lacks: at 90% load, newest first would turn
a stall of 150 ms into waits of 1.5 s.

## Fairness

- Only flows with at most 16 queued reads pool their turns. A flooding client keeps exactly its own share, and so do all calls but reads of files.
- A client with one edit at a time would have nothing to do for 10 s. The first version let a client without any result for a second hedge its read.
  In a group that only such clients use, that would double the requests, so it was removed. Now a client lets its reads yield only after it has started one while an older one waited. A gateway never does.
- A read is [not hedged](group-balancing.md#hedges) while both members report a backlog. It would be the newest at the other, and displace another read.

## Real processes

24 indexers in 8 groups, of which one served a read every 13.5 ms on each member, about a tenth below its demand. 48 agents offered 240 saves/s, and 720 for 30 s. The runs alternated, and each verified.

| Three runs | 9f3dbb30 | with [balancing](group-balancing.md) | and newest first |
| --- | --- | --- | --- |
| applied/s in the burst | 486, 483, 472 | 478, 479, 482 | 534, 526, 512 |
| p99 in the burst, s | 20.4, 21.8, 21.5 | 22.3, 23.6, 20.2 | 11.5, 12.6, 15.2 |
| median save in the 16 s after it, ms | 958, 1,049, 1,589 | 868, 991, 778 | 41, 158, 207 |

With one group, all reads of an edit wait about equally, and the gain was within the noise: 384 applied/s before, and 405 and 390 after. The p99 rose from 8.8 s to 10.2 and 10.9, which is the bound.

## What remains

**A group whose three members together are too slow still misses a p99 of 1 s,** once more than 1% of the saves are its excess. No order creates capacity.

**After 30 s at twice the capacity, the p99 cannot be normal within 5 s.** The load is open loop, each agent starts its edits in order, and none is dropped. So the agents hold 30 s of capacity, which drains at the capacity less the steady rate.
One group with a capacity of about 440 outcomes/s was offered 900 and then 150. Its backlog of 12,900 saves needs 44 s by that count, and took 40 s with balancing and 44 s without. Its indexers were saturated throughout.
That backlog is in the agents, before their first read, where no server can reorder it.

A node reports overload once a tenth of its calls wait for a second. With a smaller excess, a few reads now wait for long while it reports none.

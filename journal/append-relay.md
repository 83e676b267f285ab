# One exchange for a save: append relays

## Problem

On 100 servers a save cost the log servers 8.4 packets with its agent: three appends, three acknowledgements, and their pure TCP ACKs. Each agent has its own connections, so nothing shared a packet.
That network costs about 28 µs for a packet and 7.5 µs for a KB, sent or received. [An earlier entry](busy-log-servers.md#cpu) had concluded that the next gain needs one exchange for a save.

## Design

The writer sends a record to one replica. That relay forwards the records of all its writers in one batch to each peer, and responds once, when two replicas have acknowledged.

| Decision | Reason |
| --- | --- |
| The response holds each replica's own signed tail. | The writer's rule for durability, the seals and the boot IDs stay as they are. The relay only counts tails, and compares no hash. |
| The servers offer the relay, from 6 reads of appends in a flush interval. | The batches cost 18 to 36 packets in an interval, and a read saves 5.5. An idle cluster never relays, so a lone save has no further hop. |
| Records above 12 KiB go directly. | Two more sends of such a record cost what its packets do. See the table below. |
| Batches leave 2 ms before the flush. Acknowledgements join them if that is within 2 ms. | The record would have waited for that flush anyway. |
| The relay never resends, and has no flow control. | The transport's queue bounds the memory for each peer separately. The writer's query and the peers' pulls already repair every loss. |
| A peer's refusal goes on the writer's own connection. | No message has to carry it. One record goes directly after a reconnection or 10 s of silence, which keeps that connection known and not *paused*. |
| A batch names the relay's count of revocations. | Only the relay sees the token. Before, a revoked token needed two outdated servers, and it still does. |
| The relay is random for each client, not the one in its zone. | Agents in one zone would put all their packets on one server. The cost is 2.7 copies across zones instead of 2. |

Not built: three direct appends with one collected response. It adds no bytes, but the two silent servers then send pure ACKs, so by calculation it saves only 2 packets.

| Limit on a relayed record, KiB | 1 | 2 | 4 | 8 | 12 | 16 | 32 | 64 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Share of the campaign's records (3,009, mean 2.7 KB) | 56% | 70% | 81% | 92% | 97% | 98% | 99.5% | 99.9% |
| Calculated gain for a save at those prices, before the batches, µs | 84 | 103 | 115 | 123 | 124 | 123 | 121 | 119 |

## Result

One shard with TLS and 4 ms flushes on 3 cores of a shared machine, and 444 agents with their own clients on 2 more. So the counts mean more than the times.
The columns are one commit with the offer disabled and enabled. Runs alternated, and each verified. Packets are those of the log servers with clients and with each other, pure ACKs included.
At full size a shard has 2,200 saves/s, and 6,700 in the burst.

| | Direct | Relayed |
| --- | --- | --- |
| 2,200/s: packets for a save | 8.2, 8.0, 8.3 | 4.1, 4.0, 4.1, of which 1.3 are between replicas |
| log servers' CPU, µs | 246, 238, 216 | 198, 197, 206 |
| agents' CPU, µs | 365, 321, 328 | 321, 295, 271 |
| outcome p50, ms | 21.5, 23.6, 20.7 | 22.5, 22.5, 23.3 |
| 5,000/s, one run: packets; log servers' µs | 7.5; 163 | 3.1, of which 0.5 are between replicas; 133 |
| 900/s, one run, near the threshold: packets; µs; p50 | 8.9; 350; 18.4 | 5.8; 356; 21.2 |
| 28 shared clients at 4,000/s, one run: packets; µs; p50 | 3.9; 118; 21.0 | 2.2; 111; 23.6 |
| One agent at 20/s, one run: acknowledgement p50, ms | 5.8 | 5.5, not relayed |
| A pause of 2 s at 5,000/s: the longest save, ms | 52, 63, 76 | **90, 208, 126** |
| A killed server: the longest save, ms | 43 | **93, 102, 92** |
| A server that stalls for 60 of every 100 ms, one run: outcome p99, ms | 36 | **79** |

Log servers sent 0.05 pure ACKs for a save to clients. The rest of the 2.8 packets is the append, the response, and the client's ACK of that.

**The relay costs latency.** A quorum of direct appends hides one stalled server completely, and a relay does not. In the simulator's `TestStageWaits` at 2,200 saves/s for a shard, the median save rose
from 20.6 to 23.2 ms, and from 34.0 to 38.5 with hops of 1 to 3 ms and 20% of each node's time stolen. Forwarding 3 or 4 ms before the flush changed those by less than 1 ms.

## What failed on the way

| First version | What showed | Now |
| --- | --- | --- |
| A relayed record was queried at least as early as a direct one. | At ten times the capacity, queries and resends took the goodput to 89% of it in 2 of 15 seeds. | The timeout is twice the recent peak, as long as that is at least 50 ms. |
| The wait for a relay counted against the replicas. | Writers rolled in an overload: the relay answered the query first, and so looked like the one fast replica. | The wait of a roll begins at the query. |
| That wait also fed the timeouts, and a direct quorum counted for the relay. | With the replicas cut off from each other, timeouts grew and suspensions never did. The p99 was 880 ms. | 82 ms. |
| Any replica could be tried as a relay. | A server with a backlog of seconds was tried again and again. | One that lacks durable records for 50 ms is skipped until it has caught up. |
| Every direct append selected the direct route. | With one replica dead, an older append could overtake a batch. One acknowledgement then went directly and the other waited at the relay: 248 ms. | The newest append selects the route. |
| Relaying resumed as soon as one replica had said that it lacked the record. | The other's answer caused a resend of the new record to it alone, with the same effect: 305 ms, in 6 of 20 seeds of a pause. One seed had passed. | Nothing is relayed until the queried records are durable. |
| The offer counted only reads. | Two clients at 4,000/s were relayed: 0.96 packets instead of 0.49, and 101 µs instead of 68. | Each 12 KiB cancel one read, and they send directly. |
| Writers held every relayed append until 4 ms before the flush. | On loopback it made acknowledgements 2 ms later, and saved the log servers −8, 9 and 27 µs in three runs. With two slow hops, a held record would also miss its flush regularly; that is a calculation. | Only a client that has just sent another record holds one. |

A relay is suspended only if the direct answer to a query is clearly faster. Suspending it at every timeout would triple the packets in an overload, which is when they are dearest.
A relay that is only slow causes no timeout, because the timeouts follow it. Clients therefore compare smoothed delays, each with its own margin of 10 to 35 ms.
In the simulator, a server that can serve half of its writers keeps about a tenth of the saves. Over 40 seeds the p99 of a second is 56 ms at the median, and 97 at most.
With margins of 15 to 60 ms, which the measurements on real processes above used, it reached 135.

## A backlog is not pulled as well

In the burst on 100 servers, log servers pulled 75 MB/s from each other. A slow one learns of records that still wait in its sockets, and fetches them from the peers on which every save then depends.
Batches now carry their time of sending, so a server knows how late it reads them, and postpones its pulls by that much, up to 3 s.
After a pause of 2 s and 3 s with about a twentieth of its time, a server pulled 4.2 and 9.0 MB without relays, 4.4 and 3.7 with them, and nothing with this rule.

## The pause of 2.8 s

It did not reproduce on one machine, with or without relays, as in [two earlier searches](search-for-stalls.md#a-paused-log-server). So this work cannot claim to have removed it.
The two survivors now handle about 1.6 packets for a save each instead of 2.5, and serve no duplicate pulls, which would help if their load was the cause.
With the final rules, on a busier machine, the longest saves of three runs with a pause were 140, 220 and 114 ms.

## Clocks

The clocks of the 100 servers differ by up to 10 ms, so a batch arrives at a random phase of its peer's flushes there. With different clocks and 20% stolen, the simulated median save is 29.4 ms relayed and 25.1 direct;
with equal ones, 27.6 and 25.4. A relay could learn each peer's phase from its batches. That would gain about 2 ms, and was not built.

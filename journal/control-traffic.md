# The sequencers' traffic, in a large cluster

On machines of 2 cores a packet costs 50 to 90 µs. Three kinds of work at the sequencers followed the size of the cluster, not the save rate.
All figures here are single runs on one machine of 32 cores, with 128 indexers, 3 resolvers and 2 gateways. Other work kept its load average near 100, so the counts mean more than the times.

## Periodic messages

Every node sent each sequencer five heartbeats a second, and a log server with saves sent ten queries.

| Idle packets/s | Leader | Resolver |
| --- | --- | --- |
| 85212ec, 51 log servers (with TLS) | 2,860 | 10,200 |
| with the stride, 51 log servers | 1,184 | 1,414 |
| with the stride, 300 log servers | 1,224 | 1,415 |

The resolver's gain is that of fewer feed probes, a separate change.

| Option | Result |
| --- | --- |
| Heartbeats to the leader only | Not built. It relieves only the followers, a new leader could not place segments at once, and followers could not report their reach. |
| Heartbeats merged by aggregators | Not built. A dead aggregator would look like many dead nodes. |
| One factor on intervals and timeouts | Chosen. Nothing changes up to 50 nodes. |

The cost is slower detection of a silent node: at 200 nodes, placement suspects it after 2 s and the status lists it after 6 s. Saves wait for neither, because writers and readers
have their own timeouts. The same factor lets a heartbeat be that much later without a handover or a view offer. Elections keep their 130 ms, because outcomes do wait for them.

Spacing the queries alone would have added work, since a tail is repeated until it is known to be cut. So each repeat follows a query by one round.
A report that both aggregators lose now takes up to 600 ms to repair at 200 nodes.

### Idle packets of each role

TCP packets a second, in and out, from `cutlog_tcp_packets_total`. Each is the range of a role's busiest node in three runs of b3ce0ac, on one machine with
`cutlog dev --indexers 128 --resolvers 3 --aggregators 4 --gateways 2 --log-servers L`.

| L | Stride | Resolver | Sequencer | Gateway | Indexer | Log server |
| --- | --- | --- | --- | --- | --- | --- |
| 51 | 4 | 1,389 to 1,396 | 1,043 to 1,061 | 74 to 75 | 55 | 25 to 26 |
| 300 | 9 | 1,378 to 1,385 | 1,071 to 1,135 | 67 to 68 | 50 | 20 to 21 |

## Handshakes

A new client dialled a random sequencer, was redirected, and searched the others after 40 ms. A cold start of 1,000 agents with TLS and 51 log servers gave:

| | Connections at each sequencer | Leader's packets | Connections at each gateway | p99 of a start |
| --- | --- | --- | --- | --- |
| 85212ec | 1,817 to 2,020 | 139,000 | 849 to 1,225 | 9.4 s |
| with relays | 146 to 192 | 92,000 | 1,029 to 1,188 | 13.8 s |
| with relays, at a load average of 160 | 174 to 304 | 112,000 | 1,092 to 1,163 | 22.3 s |

All runs were starved of processors and had elections, and the builds differ in much else. So they show no gain in time; that needs separate machines.
The remaining connections are of clients that saw no leader for 1.6 s and went direct. That fallback stays, because saves must be acknowledged with every indexer down.

The relay could have tracked the leader itself. Instead the client names the sequencer, so one search serves both routes, and the relay has no state to lose.
A first version counted the fallback's time from the start of the search. A probe expires after 500 ms and restarts the search, so it would never have gone direct in a large cluster.

A gateway now encodes and compresses each view once, and sends no session ticket. That saved little: it still handles 17 to 21 packets for a client, against 18 to 20.
Both gateways saw every client, because a client tries the next after 150 ms. A longer delay would slow the failover from a paused gateway, so clients start at a random one instead,
which lets more gateways shorten the queue. The certificates were already P-256. The hybrid post-quantum key exchange stays; its cost was not measured.

## Slow shards

Avoiding a shard while it is busy would oscillate: it empties, looks idle, and refills. Utilization per segment does not change when segments move, so it serves as a weight in the
existing placement and rebalancing. In a model with 700 segments, four shards, 20% noise and one server at half speed, its shard went from 175 segments to 110, and the others to 197.
No segment moved back, and none moved while all servers were idle, or all saturated. A slow disk counts only once its queue waits a second. This was not measured on real servers.

# Partitions between roles

## Problem

Every failure detector asked whether a process was alive, and none whether it could do its work. With a TCP proxy between each pair of nodes,
these partitions stopped an agent for the whole 30 s that the test waited:

| Cut off | Why nothing failed over |
| --- | --- |
| a gateway from the log servers, or from the indexers | It passed the other gateways' `/healthz` check, so they forwarded saves to it. |
| a gateway from the sequencers | It could not open an agent, and did not pass the request on. |
| the leader from all but the sequencers | Raft needs only the voters. |
| the same, for only the connections that the leader dials | Cuts arrived through a follower, but responses to head queries did not. |
| both aggregators from the log servers | A shard reported to no other node. |

Seven other pairs already worked: one indexer from each of four roles, one log server from its peers, and the sequencers from the log servers or the aggregators.

## Gateways

| Option | Verdict |
| --- | --- |
| Take over after a slow forwarded save | A save is rightly slow while its shard is down. A takeover then replaces a writer that can continue with a recovery that may need all three replicas. |
| A gateway releases its logs when it reaches no log server | The same harm, and its own clients stay blocked. |
| **Gateways probe three dependencies, and compare results** | A log moves only to a gateway that is known to do better. |

A result counts after a second of agreement, in both directions. Without that delay for success, the first gateway to notice the end of an outage would take over every log.
A seeded test checks that an outage of a whole role makes no gateway better than another.

The takeover helps only agents that move, and one with a single URL cannot. So the worse gateway also relays whole `/v1` requests, with the client's token and no certificate.
That covers opens, reads, follows and tunnels, and the save routing did not change. An idle gateway now sends 25 probes a second.

Not covered: a gateway that reaches some shards. Its writers roll to those, but its reads of the other shards' content fail.

## The leader

| Option | Verdict |
| --- | --- |
| Step down when no indexer is heard | With the indexers down, leadership would rotate for ever, although opens still work. |
| Followers forward requests and seals | Every exchange with the leader would need a second path. |
| **Yield to a follower that reaches strictly more** | The counts are totally ordered, so a stable partition ends with a stable leader. |

Heartbeats show only one direction, because each node sends on the connections that it dialed. One heartbeat in five is now acknowledged, and each says how many were not.

Sequencers cannot count Go clients. A client whose connections to a sequencer have failed for 2 s tunnels to it through a gateway. The first version
excluded refused connections as a sign of a dead process, which missed a firewall that rejects.

## Results

One HTTP agent on loopback, retrying on one gateway, which is the one cut off in the first two rows. Three runs on a shared machine; each figure is a save, its outcome and a head read.

| Cut off | The first, s | The next, ms |
| --- | --- | --- |
| gateway from log servers | 1.67, 1.67, 1.84 | 11 to 12 |
| gateway from indexers | 1.66, 1.66, 1.67 | 12 to 13 |
| leader, both directions | 1.48, 1.50, 1.52 | 10 to 11 |
| leader, outbound | 2.12, 2.28, 2.30 | 9 to 12 |
| aggregators from log servers | 1.02, 1.03, 1.03 | 1,103 to 1,109 |

The last row stays slow on purpose. A log server reports to the indexers only after a tail has waited a second, so that ordinary lag adds no load to them. None of this was measured under load.

## The resulting reactions

| Cut off | Reaction, within a few seconds |
| --- | --- |
| a gateway, from the log servers, the indexers or the leader | A gateway that reaches them takes over its logs, and gets its requests by relay. Requests in flight get 503. |
| each gateway, from a different group of indexers | Each reads the slots that it misses through another. |
| the leader, from resolvers, a group of indexers, log servers or gateways | It yields to a sequencer that reaches more of them. |
| every resolver, from the indexers or from a shard and its aggregators | After about 10 s, an indexer resolves instead. |
| both aggregators of a shard | The log servers report to the resolvers. The first outcomes take about a second longer. |
| one indexer or log server | Clients use the others. |

Each node probes the nodes that it dials now, or would dial after one failure. It probes five a second, in turn, so with 100 of them a broken link is listed up to 20 s later.
The sequencers use the heartbeats instead, and list a link that is broken in either direction.

| Role | Must reach, besides every sequencer |
| --- | --- |
| `sequencer` | every node |
| `logserver` | its shard's other servers and aggregators, and the resolvers |
| `aggregator` | its shards' members, and the resolvers |
| `resolver`, embedded or not | every log server, aggregator, resolver and indexer |
| `indexer` | every log server and resolver, and its group |
| `gateway` | every log server, resolver, indexer and gateway |

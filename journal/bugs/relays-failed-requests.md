# Relays between gateways failed requests that could be served

**Found by** an independent tester (a model) of the known limits.

**Symptom.** Five cases:

- With the sequencers down, a gateway without indexers relayed its saves, and none was acknowledged.
- A gateway without log servers relayed its reads to one without indexers.
- A gateway that missed one group did not relay, and failed that group's reads.
- A relayed download was reset when its client paused for 4 s.
- A follow that was relayed before a partition healed hung when its target was paused.

**Cause.** One order of dependencies chose one route for all requests, and any indexer counted as all of them. The target began a takeover, which needs the leader. The relay kept the 4 s socket timeout of nodes. Nothing watched the target of a replaced route.

**Fix.** Saves, reads and requests to the leader each have a route. A fourth probe covers every group. A gateway takes over from a responding owner only while it reaches the leader. Relayed responses allow a slow reader. A replaced route drains, and ends after 2 s without a report from its target.

**Cost.** Each gateway probes each indexer about twice a second. Two gateways that each missed another group [did not relay to each other](gateways-missed-different-groups.md).

**Tests.** The first five in `test/failover/gateway_routes_test.go`. The simulator has no relay.

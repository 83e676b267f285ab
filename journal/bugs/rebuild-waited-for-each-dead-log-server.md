# A rebuild waited for each dead log server in turn

**Found by** an independent tester (a model) of upgrades. It came with the comparison of replicas for changes without a hash.

**Symptom.** In a history that began under 85212ec, the loss of the only resolver and six log servers stopped outcomes for 107 s instead of 10.

**Cause.** The comparison asked one server at a time. Each dead one cost a timeout of 10 s, and then 6 s of waiting for a peer's history.

**Fix.** All servers are asked concurrently, at first also those of shards that the batch lacks. After a timeout, the resolver asks its peers at once.

**Rejected.** Omitting a server whose port refuses connections: it may be starting, with the only published copy of a split record.

Omitting one that the leader has missed for 10 s already is unsafe too. When a host returns after a long outage, its emptied resolver can start before its log server, which the timeout now includes.
Comparing it after the rebuild is too late, because other outcomes are then published.

**Cost.** One timeout remains, so that case takes 20 s, which is 10 s more than at f23ab09. The changelog and the operations page state it.

**Test.** `TestSilentLogServersTimeOutTogether`.

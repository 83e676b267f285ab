# Removed nodes exhausted the limit of 10,000

**Found by** an independent tester (a model) of thresholds.

**Symptom.** After 10,000 node IDs, a cluster of 7 nodes could add none, and no replaced node could rejoin. Each repair uses an ID.

**Cause.** The view keeps every removed node, and must fit one message.

**Fix.** At the limit, the leader forgets the oldest entries that no request can concern: former IDs of nodes that have rejoined, removed spares, and stopped nodes of a role without data.
The indexers' generation counts each gap in the IDs as a removed indexer, so it never decreases.

Forgetting at once was rejected. Writers and recoveries tell a removed replica from an unknown one, so an entry should outlast every segment that names it, as the oldest of 10,000 does.

**Cost.** The name of a forgotten node can be used again. Nodes with data that an operator has removed still count, because `redact` and `token revoke` must name them.

**Tests.** `TestRejoinAtTheLimitForgetsTheOldestFormerID`, `TestRemovedNodesThatMayHoldDataAreNotForgotten`.

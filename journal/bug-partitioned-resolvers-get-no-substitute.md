# Partitioned resolvers get no substitute

Open.

**Found by** an independent tester (a model) of histories under faults.

**Symptom.** Both resolvers still sent heartbeats to the leader, but were cut off from the indexers, or from the log servers in a cluster without aggregators, or accepted no connection.
There was no outcome in 40 s. Saves stayed durable, and `status` listed problems.

**Cause.** `chooseSubstitute` acts only when every resolver's heartbeats have stopped.

**Failed attempt.** A prototype also chose a substitute after 10 s without a ready indexer.

| Resolvers | Result |
| --- | --- |
| accept no connection | Outcomes resumed after 14.5 s. |
| cut off from the indexers | The resolvers still prove their history to the leader, so it removed the substitute after 0.2 s, every 10 s. Outcomes came only in those moments. |
| cut off from the log servers | The indexers stay ready, so there was no substitute. |

It was left out: indexers that catch up are not ready either, and would get a resolver's work too.

**What a fix needs.** Heartbeats that report an indexer's lack of a feed and a resolver's lack of records, and the same facts in the rule that ends a substitution. Both change the protocol and the simulator.

**Test.** `TestKnownIssuePartitionedResolversGetNoSubstitute`.

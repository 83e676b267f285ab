# Partitioned resolvers get no substitute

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

**Wrong guess.** That a fix needed new fields in the heartbeats. They already carry each node's failed peer probes, for the status.

**Fix.** A resolver is *isolated* if the probes fail between it and every running indexer, or every running member and aggregator of one shard. After 5 s that counts like a dead one.
The substitute must reach every shard, so a shard that is cut off from everybody does not turn one indexer after another into a resolver. A substitution ends only once a regular resolver is not isolated.

**Limit.** A node probes five peers a second, so a resolver of 200 nodes needs about 40 s to find them all unreachable. The indexers' own probes of it count too, and take about 12 s.

**Tests.** `TestIndexerSubstitutesForPartitionedResolvers`, and in the simulator `TestPartialOutageOfAllResolversEndsWithASubstitute` with two mutants.

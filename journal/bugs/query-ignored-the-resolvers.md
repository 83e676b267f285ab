# A query reported as durable an outcome that a follower had

**Found by** an independent tester (a model) of partitions.

**Symptom.** A partition separated the indexers and a gateway from the leader and a resolver. A follower saw a change lose, and later queries returned `durable`.

**Cause.** Without a leader, the denials of all indexers were the proof. But gateways serve followers from the resolvers.

**Fix.** Before it denies a change, an indexer reads the position of every resolver, and looks at the highest. Only a query without a leader asks for that.

**Not covered.** A resolver that crashed before it stored a position that it had served, and has reached no sequencer with that cut since.

**Cost.** With the sequencers and one resolver node down, such a query is `unavailable`.

**Test.** `TestQueryWithoutALeaderNeedsEveryResolver`.

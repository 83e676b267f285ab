# Followers missed a substitute resolver

**Found by** an independent tester (a model) of partitions.

**Symptom.** A partition left every resolver on the side of a gateway without the leader. An indexer on the other side substituted, and that gateway's followers got neither changes nor an error.

**Cause.** "Every resolver responds" was judged by a view that could not list the substitute.

**Fix.** Without the leader, every indexer must respond too.

**Cost.** In an outage of the sequencers, a node with idle followers probes each indexer every 2 s.

**Test.** `TestFollowFailsBesideEveryResolverIfASilentIndexerMaySubstitute`.

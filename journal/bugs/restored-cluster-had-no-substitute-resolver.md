# A restored cluster got no substitute for dead resolvers

**Found by** an independent tester (a model) of restores. It was a regression of [the wait for the resolvers' copies](restore-without-one-resolvers-copy.md).

**Symptom.** A cluster had changes from before cluster version 3, and had once been restored. When all its resolvers died, saves got no outcome until they returned or were removed.

**Cause.** A substitute starts at position 0. A restored history keeps its ID, so the substitute waited for the resolvers that it was to replace, as if the restore were still in progress.

**Fix.** A substitute in a confirmed indexer gives up on a silent peer at a position that the indexer has. Joining a restored history deletes the slots, so that position was resolved after the restore.
It still prefers a responsive peer's history, and otherwise compares the replicas, as in a cluster that was never restored.

**Rejected.** Exempting every substitute: in a restore whose resolvers start 10 s after the indexers, it would change the outcome of a split record.
Exempting every resolver whose indexer is ahead: during a restore, the peer that feeds the indexer may only be slow to respond.

**What that left open.** An empty indexer could not tell whether the restore was over, so it waited until the dead resolvers were being removed. [The anchor](../history-anchor.md) has replaced this fix.

**Cost.** If all resolvers fail for 10 s in the middle of the rebuild after a restore, the substitute takes the remaining unhashed changes from the logs.

**Tests.** `TestIndexerSubstitutesForDeadResolversOfARestoredCluster`, `TestEmptyIndexerSubstitutesForDeadResolversOfARestoredCluster`.

**The first fix was incomplete.** It read the live stream's position, which is 0 after a start until a resolver responds. Another tester (a model) restarted the indexer, and the wait returned.
The stored slots now count too: `TestRestartedIndexerSubstitutesForDeadResolversOfARestoredCluster`.
A third tester (a model) showed that an indexer that is killed within 30 s of the restore still waits, probably because no slot has been flushed yet. It is then as good as empty.

# An accepted loss blocked the removal of indexers

**Found by** a developer (a model) of [the guard of removals](repair-abandoned-the-last-copies.md).

**Symptom.** In a cluster without an archive, a shard had lost a record. No running indexer could be removed, even after `cluster accept-data-loss SHARD`.

**Cause.** The guard waits for a log server that holds all its records. With an archive, the checkpoint after the consent makes that true. Without one, nothing does.

**Fix.** The leader notes each member's boot and count of incomplete segments at the consent. Without an archive, a responsive member that lacks no more than that ends the wait. The wait names the command.

**Rejected.** The consent in the view has no count, so it would also cover any later loss.

**Cost.** After an election or a restart of those servers, the operator repeats the command. A later loss within an incomplete segment is not noticed.

**Test.** `TestAcceptedLossWithoutAnArchiveEndsTheWaitOfIndexers`.

# An indexer evicted the last copy of content

**Found by** a developer (a model), while reading the code for [the hold on trimming](nodes-trimmed-while-the-archive-was-lost.md).

**Symptom.** Every log server has lost a record that no checkpoint covers. An indexer's cache can still supply its content to a checkpoint, unless the indexer is short of space and evicts it first.

**Cause.** Content tables counted as a cache of the logs, so their eviction looked only at the budget.

**Fix.** With an archive, a content table is evicted only when a checkpoint covers its last position.

**Rejected.** A hold while no log server of some shard reports all its records. A corrupt record is reported only when it is read, which is often by the checkpoint that needs the cache.

**Cost.** While checkpoints stall, an indexer's content can exceed its share of the budget. It still leaves the reserve for rows.

**Not covered.** Content is still not cached if the disk has no room for it. A collection, or a copy of a peer's slots, can replace a table that also has unarchived versions.
Without an archive nothing ever covers a table, so the budget alone decides.

**Test.** `TestContentIsEvictedOnlyAfterItsCheckpoint`.

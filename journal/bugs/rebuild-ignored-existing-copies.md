# A rebuild failed although the cluster had the data

**Found by** independent testers (models) of repair and of the archive. The last two symptoms were documented limits.

**Symptom.** `backup` said "no node has a copy" after one log server had been replaced, or indexers had been added. Once an object was really lost, no later loss was repaired, and `gc` and `redact` stopped for good.
If each indexer of a group had cached another part of some lost content, `accept-data-loss` gave one part up.

**Cause.** A reader took one replica's *trimmed* for the whole shard, and a spare responds so to everything that it has skipped. An indexer that started from a checkpoint has no earlier rows.
A job took content only from its own cache and the logs, and had no way to give up archived content.

**Fix.** A job asks every replica, and so does a read during a hold. Other reads still stop at the first *trimmed*, because the archive has the content and a dead replica would delay them.
An indexer without the rows replays the resolvers' blocks into a temporary store. Content that the logs lack comes from the intact objects of the damaged checkpoint, or from the other members' caches.
After `accept-data-loss archive`, what no source has becomes a tombstone, so the next checkpoint is intact. A source that fails to respond prevents the tombstone.

After a `redact`, no earlier checkpoint could be continued, because a node might upload the secret again. That is now permitted once every node of the view has purged it.

A wrong step: the loop over replicas read the shard from the first pending range, and panicked once none was pending. The new unit test found it.

**Cost.** The temporary store takes a quarter of the store's memory, and beyond that disk space for the replayed rows. A batch that the logs cannot supply is recovered one put at a time.

**Still open.** A resolver cannot upload history that it has evicted or never had, and no checkpoint from before the oldest retained position can be continued. After such a loss the consent only resumes trimming.

**Tests.** `TestEveryReplicaIsAskedForATrimmedRecord`, `TestReplayedJobUploadsWhatPrecedesTheTables`, `TestRebuildReplaysTheRowsThatNoIndexerHas`, `TestAcceptedLossOfAnObjectLeavesAnIntactCheckpoint`,
`TestCheckpointCombinesTheCachesOfAGroup`, `TestRebuildAfterARedactionRestoresNoSecret`.

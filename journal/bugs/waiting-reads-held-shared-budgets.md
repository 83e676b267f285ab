# Reads that waited for a dead shard or group delayed other reads

**Found by** an independent tester (a model) of the read path.

**Symptom.** With one shard down, eight readers of its 17 MiB file made the reads of another shard's file fail. With one group down, archives of listed paths delayed small reads of the other group.

**Cause.** An indexer held its fetch budget for up to 30 s while it retried the dead log servers. A gateway held the memory of the request's body while it looked up the paths.

**Fix.** A fetch fails as soon as its shard has an outage, and the client retries; the error thus names the shard. The gateway moves the paths to the spool,
and looks them up in batches within the share of memory of the groups that they need.

**Cost.** Readers of a dead shard poll the indexers with backoff.

**Tests.** `TestReadsOfADeadShardDelayNoOthers` and `TestArchivesOfADeadGroupDelayNoOtherReads` in `test/failover`.

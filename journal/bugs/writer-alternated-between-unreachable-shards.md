# A writer alternated between unreachable shards

**Found by** an independent tester (a model) of the write path.

**Symptom.** A gateway that was cut off from two of three shards never tried the third.

**Cause.** Each roll avoided only the replicas of the last segment.

**Fix.** A roll avoids every node that has failed since the last acknowledgement. The list is cleared when the leader has no better shard, and may hold 512 nodes instead of 16.

**Cost.** Longer requests while a log fails.

**Tests.** `TestProbeAvoidsEveryShardThatHasFailedSinceTheLastAcknowledgement`.

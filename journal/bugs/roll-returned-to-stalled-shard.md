# A roll returned to the stalled shard

**Found by** an independent tester (a model) of failover.

**Symptom.** When the disks of one of two shards stopped flushing, 6 of its 8 agents waited 17 s instead of 3 s.

**Cause.** `handleAdvice` quadrupled the flush timeout before `roll` listed the nodes to avoid. No replica exceeded the new timeout, so the list was empty, and the leader chose the same shard.

**Fix.** The timeout grows after the roll.

**Test.** `TestAdvisedRollAvoidsReplicasThatExceededTheFlushTimeout`.

# Followers stayed on an isolated host without an error

**Found by** an independent tester (a model) of partitions and restarts.

**Symptom.** A host with a gateway and a resolver was cut off from the other hosts. Its followers got progress but no changes, and never failed over.

**Cause.** A resolver that is cut off responds like one in an idle cluster.

**Fix.** While a stream from the resolvers is idle, its node asks the leader once a second, and then every resolver. If the leader and one resolver are both silent, it refuses followers at its head, and reports a degraded load so that none moves there. It still serves older changes.

**Rejected.** Refusing whenever no leader responds, which would end all follows in an outage of the sequencers alone.

**Cost.** An outage of the sequencers and a resolver looks the same, which [ended idle follows](followers-ended-without-a-leader.md).

**Tests.** `TestFollowOnAnIsolatedHostFails`, `TestIsolatedNodeServesOldChangesButNoProgress`.

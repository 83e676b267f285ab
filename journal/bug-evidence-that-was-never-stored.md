# Three open bugs whose evidence was never stored

An independent tester (a model) of the known limits showed each on real processes.

## A broken writer and a lost disk

The writer gives one replica Y, and two replicas X. One of the two loses its disk before the cut, and recovery drops the change.

The disks then hold X, Y and nothing. They hold the same if the lost disk had Y, so no rule can pick the acknowledged record, and a guess would publish
bytes that were never acknowledged under that sequence. Storing the agreement before the acknowledgement needs a second flush in every save, and a broken writer can skip it.
Only that writer's agent is affected. Test: `TestKnownIssueBrokenWriterAndLostDiskDropAChange`.

## The receipt of a change from before 85212ec

A fenced writer that repeats a rival's equal change gets its receipt.

Neither those headers nor the segment rows have an epoch. Once the agent has a later segment, the stored state is the same whichever epoch saved the change.
Responding `fenced` would tell the real author that an applied change will never appear. Test: `TestKnownIssueFencedWriterGetsTheReceiptOfAChangeWithoutAnEpoch`.

## Records that were split before cluster version 3

A rebuild from the logs may read another replica's record than the one that was published, which changes outcomes.

Those cuts have no hash. The old release published the first header that was reported, often the minority's, so a majority vote does not restore it.
Only the resolvers' stored histories know, and they need not agree. Each resolver therefore compares the header of every old position with the three replicas, and the status
reports a difference (`TestAuditReportsAReplicaWithAnotherUnhashedRecord`). That costs three reads of the old headers at each start, and does not compare bodies.
Repair is not built: it would overwrite the only copy of a published record on the word of a resolver, which cannot tell whether its own history is a rebuild. Test: `TestKnownIssueCutWithoutAHashAcceptsAnyRecord`.

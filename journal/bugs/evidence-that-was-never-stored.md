# Three open bugs whose evidence was never stored

An independent tester (a model) of the known limits showed each on real processes.

## A broken writer and a lost disk

The writer gives one replica Y, and two replicas X. One of the two loses its disk before the cut, and recovery drops the change.

The disks then hold X, Y and nothing. They hold the same if the lost disk had Y, so no rule can pick the acknowledged record, and a guess would publish
bytes that were never acknowledged under that sequence. Storing the agreement before the acknowledgement needs a second flush in every save, and a broken writer can skip it.
Only that writer's agent is affected. Test: `TestSplitRecordIsDroppedIfTheThirdReplicaLostItsDisk`.

## The receipt of a change from before 85212ec

A fenced writer that repeats a rival's equal change gets its receipt.

Neither those headers nor the segment rows have an epoch. Once the agent has a later segment, the stored state is the same whichever epoch saved the change.
Responding `fenced` would tell the real author that an applied change will never appear. Test: `TestFencedWriterGetsTheReceiptOfAChangeWithoutAnEpoch`.

## Records that were split before cluster version 3

A rebuild [stops at a split that it can see](rebuild-chose-another-split-record.md). Once no disk has the published record, nothing shows it.

# A change that fitted on one disk filled it

**Found by** an independent tester (a model) of combined faults.

**Symptom.** With 30 MiB free on two members, one save of 12 MiB took 300 MiB of the third in 40 s. Its error did not mention space. f23ab09 stored that save, and had the loop with a larger one.

**Cause.** A member that refuses [one large record](large-record-marks-disk-full.md) stays usable. Two refusals made the writer roll, the leader chose the same shard, and the third member stored another copy.
A large record also needed space for a preallocation that is optional.

**Fix.** A heartbeat has the size of the largest record that fits, and an open has the size of the writer's next record. The leader places the segment only where two members have space,
and otherwise names those that lack it. A large record's preallocation shrinks to the free space.

A writer that has only missed the record's acknowledgements needs no space, so the leader ignores the size if that record is committed.

**Cost.** A record above 1 MiB needs 8 MiB more than its size. A quota that `statfs` does not show is unknown to placement.

**Tests.** `TestRecordGetsASegmentOnlyWhereItFitsOnTwoDisks`, `TestCommittedRecordNeedsNoSpaceInTheNextSegment`, `TestRollNamesTheSizeOfTheOldestUnacknowledgedRecord`, `TestLargeRecordNeedsNoSpaceForPreallocation`.

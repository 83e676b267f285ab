# A restore from copies of spare sequencers needs an override (open)

**Found by** an independent tester (a model) of the operator's procedures.

**Symptom.** In a host-by-host backup, two spare sequencers were copied, and then replaced two voters whose hosts had stopped for their copies. The restore waited with "a majority of the voters, have no data".

**Cause.** The newest copy's membership names both as voters, and their copies are empty. The [start gate](start-gate.md) sees the same after the loss of two voters' disks.

**Not fixed.** `override-gate` completes the restore, and lost nothing in the tester's run. [The procedure](../docs/backup.md#restore-a-copy) gives that step. Spare log servers [need manual steps too](bug-restore-trusted-copies-of-spares.md).

**Test**, as an expected failure: `TestKnownIssueRestoreFromCopiesOfSpareSequencersNeedsAnOverride`.

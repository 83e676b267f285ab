# A restore from copies of spare sequencers needed an override

**Found by** an independent tester (a model) of the operator's procedures.

**Symptom.** In a host-by-host backup, two spare sequencers were copied, and then replaced two voters whose hosts had stopped for their copies. The restore waited with "a majority of the voters, have no data".

**Cause.** The newest copy's membership names both as voters, and their copies are empty. The [start gate](../start-gate.md) sees the same after the loss of two voters' disks.

**Fix.** A gate response says whether the sender's saved view listed it as a spare. Such a copy has lost nothing, so it counts as an old disk, not as an empty one, and the takeover detects the restore as usual.
That needs no voter to run in place, and one voter's log to hold the membership. That log was copied after the replacements, so it has everything that the backup promises.

**Rejected.** Excusing every empty copy: a declared restore also makes a copy of a voter's directory that was left empty by mistake, and the wait protects that voter's real copy.

**Limit.** A spare saves the newer view while it waits. If it is restarted before the gate passes, the restore needs `override-gate`, as [the procedure](../../docs/restore-copies.md#restore-a-copy) says.
Spare log servers [need manual steps](restore-trusted-copies-of-spares.md).

**Cost.** One byte in a gate response.

**Tests.** `TestCopiesOfSpareSequencersAreRestoredWithoutAnOverride` on real processes, `TestCopiesOfSpareSequencersPassTheGate`, `TestEmptyMajorityWaitsUnlessItIsCopiesOfSpares`.

# A restore kept a position that no log server could supply

**Found by** an independent tester (a model) of the operator's procedures.

**Symptom.** One bit was flipped in a record that only the newest of three host-by-host copies held. The restore kept its position, the resolvers stopped there, and the cluster never served again.

**Cause.** A log server reported only its last readable record, and the survey took that as proof of all earlier ones.

**Fix.** A log server reads every header, in bounded jobs, and reports its gaps. The history ends before the first record that no response has.
If two copies end before that record, it is newer than the backup's promise, and the restore proceeds. Otherwise it waits for another copy, or for an override.

**Rejected.** Reporting the tail below the first damage: two copies with different damage would lose positions that they hold together.
Counting a damaged block of a large record's content: the cluster serves every other file then, so deleting all later positions loses more.

**Cost.** The restore waits for one read of every header. `StoredTails`, which no release has sent, has another field.

**Tests.** `TestStoredTailsListEveryUnreadableRecord`, `TestRestoreCombinesTheIntactRecordsOfAllCopies`, `TestRestoreEndsBeforeADamagedRecordThatIsNewerThanTwoCopies`,
`TestRestoreEndsBeforeAnOlderDamagedRecordOnlyAfterAnOverride`, `TestRestoreWaitsForAnIntactCopyOfADamagedRecord`, and the mutant "a restore counts a damaged record as held".

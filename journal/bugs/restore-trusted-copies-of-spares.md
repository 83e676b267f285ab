# A restore from copies of spares deleted every position

**Found by** an independent tester (a model) of restores.

**Symptom.** In a host-by-host backup, three spares were copied and then replaced a shard's members. The restore ended at position 0 with a clean status, although the replaced servers' copies had every record.

**Cause.** The survey asked the shard's newest members, and took their empty copies as proof that no copy had the records.

**Fix.** If a segment lacks records and one of its replicas has left the shard, the restore waits. Status says to give the successors the replaced servers' `log/` and `index/`. Only an override during that wait accepts the loss.

**Cost.** The operator moves the files, because a removed node serves no records. The restore also waits if the replaced server's copy has no more than the others.

**Not automated.** Each replaced server's copy may say that it was removed, and its host then never starts it. To start it anyway, a removed node would have to serve records to members, which removal exists to prevent.
A query alone would not help: the restore would keep positions whose records no member can pull.

**Failed attempt.** The waiting leader committed a view in which the replaced servers drain again, so that the survey and the repair would read them. The scripted test then passed.
On real processes the restore completed in neither of two runs. The sequencers' copies spread the view with the removal before any leader can propose, and a server that has saved that view exits for good.
Only a new history supersedes a removal, but the restore needs the survey before it commits one. The attempt would also have revived servers that were removed with `--accept-data-loss`, at addresses that may be reused.

**Tests.** `TestRestoreWaitsForTheRecordsOfReplacedLogServers`, `TestRestoreNeedsNoReplacedLogServerIfMembersHoldItsRecords`, and as an expected failure `TestKnownIssueRestoreDoesNotReadAReplacedLogServer`. The simulator has no such fault.

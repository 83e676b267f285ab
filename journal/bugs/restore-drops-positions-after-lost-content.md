# A restore drops every position after a change that no log server holds

**Found by** an independent tester (a model) of restores.

**Symptom.** One change had been lost with two disks, and repaired as the manual says. 500 saves later the cluster was stopped, copied and restored. The head went from 539 to 1, and the status listed no problem. The copies still hold the rest.

**Cause.** A segment whose end no copy holds counted as newer than the backup, however old its cut is. Only a gap before a later record of the same segment made the restore wait.

**Fix.** Each copy has the commit point that its node had seen. A command makes at most one cut, so a copy that is k commands behind the sequencers' has seen all cuts but the last k.
A record is on two replicas before its cut. If two of its replicas were copied after that cut and no copy has it, it is lost, and the restore waits for an override. The leader reads the later cuts a page per tick.
The manual says how to export the later files from such a backup.

**Rejected.** Waiting whenever positions would be dropped stops ordinary restores of host-by-host copies.
A record with a later position in two copies proves nothing: it may have been durable first, and recovered after the missing one was cut.
Keeping the later positions needs the lost header from the resolvers' copies, which may be from an abandoned history.

**Cost.** A restore that drops positions reads the cuts since the copies once more. If the only copy of a recent record is damaged, and two copies are newer than its cut, the restore needs an override too.

**Still open.** Nothing dates a copy from before cluster version 4, and the bound misses a loss within the last k cuts. With one copy of a shard, a missing record may have been on the other two.

**Tests.** `TestRestoreDropsARecordThatAQuorumOfCopiesCoversOnlyAfterAnOverride`, `TestRestoreDropsThePositionsAfterLostContentOnlyAfterAnOverride`, and in the simulator `TestRestoreWaitsForLostContent` and two mutants.
`TestKnownIssueRestoreOfUndatedCopiesDropsThePositionsAfterLostContent` shows the first limit, and `TestKnownIssueRestoreDropsThePositionAfterRecentlyLostContent` the second.
That has one later save, and three commands that the log servers miss. With a plain stop instead of those, the restore waited in 21 of 30 runs, and dropped the position in 9.

# A restore drops every position after a change that no log server holds (open)

**Found by** an independent tester (a model) of restores.

**Symptom.** One change had been lost with two disks, and repaired as the manual says. 500 saves later the cluster was stopped, copied and restored. The head went from 539 to 1, and the status listed no problem. The copies still hold the rest.

**Cause.** A segment whose end no copy holds counts as newer than the backup, however old its cut is. Only a gap before a later record of the same segment makes the restore wait.

**Not tried.** Waiting for an override whenever positions would be dropped would stop ordinary restores of host-by-host copies.
The record is provably older than the backup if a majority of its shard's copies hold a record with a later position. To keep the later positions too, the restore would need the resolvers' copies for the lost header.

**Test**, as an expected failure: `TestKnownIssueRestoreDropsThePositionsAfterLostContent`.

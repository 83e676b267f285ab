# A restore from copies trusted a log server's lagging commit point

**Found by** reading: it was the limit of [an earlier fix](restore-publishes-lost-bases.md). It was not reproduced on processes.

**Symptom.** A log server accepts a save on a version that the sequencers' copies lack, and stops before the response to its next heartbeat.
Its copy then shows no later commit, so the restore keeps the save. If another change takes that position, a delta is applied to the wrong base.

**Cause.** The commit point was indirect evidence of the records' bases.

**Fix.** The survey already reads every header. Each log server now reports the highest base version of its records without a position.
If that is beyond the sequencers' last position, the restore waits for `finish-restore`, which drops those records.

**Rejected.** Waiting for a last verdict before the stop: the sequencers of a stopping cluster give none, so its copies would lose their durable saves.

**Cost.** Two fields, and parsing those headers once.

**Tests.** `TestRestoreDoesNotKeepAnUncutRecordWithALaterBase`, `TestStoredTailsReportTheHighestBaseOfUncutRecords`.

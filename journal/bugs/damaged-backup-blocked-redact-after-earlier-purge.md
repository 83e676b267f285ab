# A damaged backup from before the secret blocked `redact`

**Found by** an independent tester (a model) of backups.

**Symptom.** Some `gc --now` had finished. A later backup lost its manifest, which no check had seen yet. The redaction of a still later position then waited until that backup expired.

**Cause.** The purge kept the point, because it was not known to be damaged. The sweeper then judged it against all past purges, also those whose content it had already deleted.

**Fix.** The sweeper remembers the purges that it has finished, and judges a damaged point against the others.
It compares whole purges, because a redaction can add one with an earlier generation. The refusal now names a command that ends it.

That list was first the leader's soft state, so an election during such a redaction still blocked it. It is now a row of the replicated state, which the leader commits before it reports a purge as finished.
A restore from copies clears it, because the copy of the archive may be older. Dropping the point instead would delete a backup that the operator may yet repair.

**Cost.** One Raft command for each purge.

**Test.** `TestFinishedPurgeDoesNotMakeDamagedBackupBlockRedaction`, with and without an election.

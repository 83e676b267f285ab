# `gc --now` after a redaction deletes a backup without collected history

**Found by** an independent tester (a model) of backups. **It is open.**

**Symptom.** After `gc`, a backup and the redaction of a later position, a `gc --now` that expires nothing more replaces that backup by one at the head.

**Cause.** Only a new generation starts a purge, so `PlanRetention` takes one. Its purge affects every point, because none has collected that generation.

**No fix was tried.** A purge of the earlier generation alone is not enough: `GetExpiryGeneration` would return the new one, and the next `gc --now` would delete the backup.
The retention must record that a generation expired nothing, which changes a stored format.

**Test.** `TestKnownIssuePurgeAfterARedactionDeletesACollectedBackup`.

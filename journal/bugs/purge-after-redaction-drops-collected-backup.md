# `gc --now` after a redaction deleted a backup without collected history

**Found by** an independent tester (a model) of backups.

**Symptom.** After `gc`, a backup and the redaction of a later position, a `gc --now` that expired nothing more replaced that backup by one at the head.

**Cause.** Only a higher generation starts a purge, so `PlanRetention` took one. Its purge affected every point, because none had collected that generation.

**Fix.** The purge names the generation that expired the history. The new generation gets a purge that affects no position, and only starts the work.
The retention records that this generation expired nothing. Without that, the next `gc --now` would take it for a collection, and delete the backup after all.
The empty purge cannot be that record, because the next redaction's purge covers and drops it.

**Cost.** One more kind of element in the view's list of removals. Such a `gc --now` no longer rewrites the oldest tree.

**Test.** `TestPurgeAfterARedactionKeepsACollectedBackup`.

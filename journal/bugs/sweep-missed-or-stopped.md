# The deletion of orphans missed a secret, or stopped for good

**Found by** independent testers (models) of the services and of users' reports. A reviewer (a model) found the last two rows by reading.

| Trigger | Effect | Fix |
| --- | --- | --- |
| A plain deletion of a pack in a versioned bucket | `redact` exited 0, and the secret stayed under the delete marker, which no listing of objects shows. | The deletion lists versions if the bucket has versioning. |
| A proxy delays an upload, and the retry succeeds | The first request arrived after the purge had freed its key, and stored the secret for up to two hours. | For 20 minutes after a purge, the deletion runs again after each checkpoint, and every 20 s. |
| Another tool's key in `pins/` | Every deletion failed, and `redact` never returned. | Only a key of the form that a restore writes is a pin. |
| A corrupt pin | The same, and the pin could not be released. | Its key has the checkpoint's number. The objects of that attempt and of earlier ones stay. It blocks only a purge, whose wait names the object. |
| A restore point without its manifest | Nothing was deleted until the point expired, which is 7 days for a backup. | The same rule: a checkpoint names no object of a later attempt. |

**The late upload was narrowed here, and [prevented later](late-upload-restored-a-secret.md).** Without `If-Match` it can hold the secret for about 20 s. S3 refuses a signature that is 15 minutes old, which sets the period.
A request that arrives later still is deleted by the hourly deletion.

**Rejected.** Leaving an empty object at each deleted key would make the late request fail its condition, but not for a key that no listing has shown.
Making `redact` wait until every signature has expired would take 15 minutes.

**Cost.** About 60 further listings of the archive, and reads of its catalogs, for each purge. Each deletion asks for the bucket's versioning state.

**Tests.** `TestOrphansUnderDeleteMarkersAreDeleted`, `TestUploadThatArrivesAfterAPurgeIsDeleted`, `TestOnlyAPinWithPurgedContentBlocksAPurge` and `TestUnreadablePinOrPointKeepsOnlyItsOwnAndEarlierAttempts`.

# A killed `sync --at` drops the unsaved deletion of a submodule (open)

**Found by** an independent tester (a model) of the fix for deletions in a bisection.

**Symptom.** 1,500 submodules were deleted locally, and their paths are directories at an earlier position. After a killed `sync --at` to that position, its rerun and a sync back, 48, 4 and 140 of them had returned in three runs. Without the kill none returns.

**Cause.** One batch plans to remember the deletion, writes files below that path, and only then commits. After a kill in between, the rerun takes the new directory for the submodule's.

**Not fixed.** Two designs were rejected by reading, and no code was written. Committing those updates before the writes would also clear the batch's list of staged files, which recovery needs. Writing only the remembered deletion early leaves a path with both a base and a deferred deletion, which no other code expects.

**Test.** `TestKnownIssueKilledSyncDropsTheDeletionOfASubmodule`.

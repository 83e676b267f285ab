# An edited file that the store deleted could not be kept private

**Found by** an independent tester (a model) of checkouts and tools.

**Symptom.** Another agent deleted and ignored a tracked `.env`, which held a local secret. `sync` advised `.cutlog/exclude`, but each `save` still exited with 3. The other remedies published or deleted the file.

**Cause.** The scan listed such a conflict before it applied any ignore rule.

**Fix.** A sync records that `.cutlog/exclude` did not match the path when the conflict arose. A later exclusion then ends the conflict. A stored rule does not, because it would hide an edit.

**Failed attempt.** Letting any exclusion end it hid the edit of a tracked file that an older pattern matched, and both advised commands failed.

**Cost.** A file that an older pattern matches keeps its conflict, as in earlier releases.

**Tests.** `TestExclusionEndsTheConflictOfAFileThatTheStoreDeleted`, `TestExclusionEndsTheConflictOfAFileThatWasIgnoredBeforeItsDeletion`, `TestOlderExclusionKeepsTheConflictOfAFileThatTheStoreDeleted`.

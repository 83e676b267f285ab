# An edited file that the store deleted could not be kept private

**Found by** an independent tester (a model) of checkouts and tools.

**Symptom.** Another agent deleted and ignored a tracked `.env`, which held a local secret. `sync` advised `.cutlog/exclude`, but each `save` still exited with 3. The other remedies published or deleted the file.

**Cause.** The scan listed such a conflict before it applied any ignore rule.

**Fix.** The checkout's own exclusions end the conflict. A stored rule still does not, because it would hide an edit.

**Cost.** If the path was excluded before the conflict, `save --resolved` needs its pattern removed.

**Test.** `TestExclusionEndsTheConflictOfAFileThatTheStoreDeleted`.

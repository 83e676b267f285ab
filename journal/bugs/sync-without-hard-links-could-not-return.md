# Without hard links, a sync could neither finish nor return

**Found by** an independent tester (a model) of the checkout fixes.

**Symptom.** On exFAT, the sync of a rename deleted the old file and failed. `save` stayed refused.

**Cause.** The missing feature was detected at the first creation, after the deletions.

**Fix.** A batch that may be followed by a write first tries a link, and then an exclusive rename, in the staging directory.

**Cost.** One empty file and one link for each such batch.

**Test.** `TestSyncWithoutHardLinksIsRefusedBeforeItDeletes`.

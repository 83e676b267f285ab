# `save` published half of a rename

**Found by** an independent tester (a model) of the checkout fixes.

**Symptom.** A renamed tracked file or directory was withheld, and `save` published only its deletion, with exit code 0.

**Cause.** The fix for moved withheld files matched any path with an equal fingerprint, or with the name of a deleted withheld path.

**Fix.** An inferred copy is not withheld if it has the content of a record. A directory does not match by name merely because a withheld one is gone. If a deleted file may have moved to an inferred copy, `save` refuses.

**Cost.** A scan that finds a new inferred copy reads it, and all records.

**Test.** `TestRenamedTrackedFilesAreNotWithheld`, `TestSaveRefusesARenameWhoseEditedTargetIsWithheld`.

# A sync forgot a conflict with a deletion

**Found by** an independent tester (a model) of the checkout fixes.

**Symptom.** After `mv old new; cutlog sync; mv new old`, `save` added a file that the store had deleted, without `--resolved`.

**Cause.** A conflict ends when its file is absent, and its label applied only at other paths.

**Fix.** The same content at the original path resumes the conflict. Other content there, or an empty file, is a new file.

**Cost.** None.

**Test.** `TestConflictWithADeletionReturnsWithItsFile`.

# `restore` deleted a backup copy

**Found by** an independent tester (a model) of the checkout fixes.

**Symptom.** `cp a.txt a.backup; cutlog restore .` deleted the copy if it had conflict markers.

**Cause.** `restore` took every untracked file with a conflict for one that the store had deleted. That became false when markers began to follow copies.

**Fix.** Only a `deleted_in_store` conflict at its original path lets `restore` delete a file, or overrides an ignore rule.

**Test.** `TestRestoreKeepsNewFilesThatResembleAConflict`.

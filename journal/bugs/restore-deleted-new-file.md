# `restore` deleted an unrelated new file

**Found by** an independent tester (a model) of the checkout fixes.

**Symptom.** After a conflict in `old/main.go`, which the store had deleted, `save` refused the new `new/main.go`, and `restore .` deleted it.

**Cause.** The fix for conflicts in renamed directories moved a conflict to every new file of the same name.

**Fix.** The conflict follows only a file with the same name and content, and is not recorded at the new path. `restore` deletes a file only where the conflict arose.

**Cost.** Such a file that is moved and edited is an ordinary new file.

**Test.** `TestRestoreKeepsNewFilesThatResembleAConflict`.

# An edit was merged into another file at the same path

**Found by** an independent tester (a model) of mounts, checkouts and reverts.

**Symptom.** The store renamed `current.yaml` to `previous.yaml`, and `next.yaml` to `current.yaml`. A rebase or a sync then put the edit of the first file into the second, with exit code 0.

**Cause.** Both looked for a rename only if the path was absent.

**Fix.** Before a merge, `fileidentity.IsReplaced` reads the path's changes since the base. The file is another one if it was deleted and created with other content, or if a change moved other content over it, which includes an exchange. That is a conflict. A file that returns with its deleted content, as after a revert, is the same one. If one of those changes was collected, nothing shows the identity, and that is a conflict too.

A sync keeps the local file at that path. If an edit follows a chain of renames, each intermediate path gets the same check, so the edit reaches its own file.

**Wrong first version.** It took any put of content that the same change overwrote elsewhere for a move. `TestARebaseGivesTheResultOfASync`, whose small files often coincide, showed false conflicts. The source must now be deleted, or the replaced content must move too.

**Not done.** Carrying the edit to the renamed file while the same sync writes the other file at the old path. A kill between the two would leave that path without a record.

**Cost.** One history query for each merged file. An edit whose base only a tag retains no longer merges.

**Test.** `TestRebaseDoesNotMergeIntoAnotherFile`, `TestRebaseAfterCollection`, `TestSyncDoesNotMergeIntoAnotherFile`.

# `restore` deleted a new file at the path of a resolved conflict

**Found by** an independent tester (a model) of the checkout fixes.

**Symptom.** The user ended a conflict with a deletion by `rm`, synced, and later wrote a new file at that path. `restore .` deleted it.

**Cause.** Only a scan that covered the path forgot the conflict.

**Fix.** Every sync and every scan forgets the conflicts that have neither a file nor a base. With no command between `rm` and the new file, that is an edit of the conflict, like an editor's atomic write.

**Cost.** One `lstat` for each such conflict.

**Test.** `TestRestoreKeepsANewFileAtThePathOfAResolvedConflict`.

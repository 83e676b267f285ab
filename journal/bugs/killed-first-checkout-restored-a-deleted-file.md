# A killed first checkout restored a deleted file

**Symptom.** `checkout` was killed after it had renamed a directory into place. The user deleted a file in it, and the repeated command wrote that file again.

**Cause.** A directory's line in the log of installations counted only for files that existed, and the files' own lines followed all renames of the batch.

**Fix.** Each staged file is checked and logged before the renames. That line and the directory's together show an installation.

**Cost.** One more `lstat` for each file of a first checkout, which was not measured.

**What remains.** A kill between a rename and the write of its line, one system call later, leaves the same state as a deletion in the staging directory. So can a power loss. Recovery then writes the file again.
Logging before the rename would take that state for the user's deletion, and the next `save` would publish it. It would also keep a recovery on a full disk from deleting staged files.

**Test.** `TestRecoveryOfAStagedDirectory/deleted_after_the_rename`.

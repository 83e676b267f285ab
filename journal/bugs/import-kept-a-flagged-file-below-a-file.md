# A directory import kept a flagged file below a new file

**Found by** an independent tester (a model) of the write path.

**Symptom.** A directory with an assume-unchanged file became a symlink. The import failed with `path_collision`. The advised `--replace --force` failed too, after it had deleted the directory's other files.

**Cause.** An absent file with that bit, or with skip-worktree, stays as it is stored. That hid it from the deletions and from the collision check, although its ancestor was now a file.

**Fix.** A flagged path below one of the source's files is an ordinary absent path. A plain import refuses it before saving, and `--replace` deletes it.

**Cost.** None.

**Tests.** `TestDirectoryImportDeletesAFlaggedFileWhoseDirectoryBecameAFile`.

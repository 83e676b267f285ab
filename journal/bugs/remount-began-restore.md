# A remount began a restore, and lost an acknowledged save

**Found by** an independent tester (a model) of the operator's procedures.

**Symptom.** Every host was killed, and its mergerfs volume was remounted. The cluster took a new history ID, and dropped a save that had no position yet.

**Cause.** Without a birth time, `node.witness` identified itself by its inode number, which FUSE may assign anew at each mount. The file did not record which of the two it held, either.

**Fix.** The file stores both values separately, and the inode number only on file system types that keep it. A directory is a copy only if a value that both sides have differs.

**Rejected.** Requiring that the inode number and the change time of a constant file both differ. A `chown -R` at each start, as in many containers, changes the latter.

**Cost.** On other file systems without birth times, a restore must be declared, as the manual's steps do.

**Tests.** `TestFileIDsDifferOnlyInValuesThatSurviveARemount`, `TestWitnessFileWithoutAFileIDIsACopyOnlyIfDeclared`.

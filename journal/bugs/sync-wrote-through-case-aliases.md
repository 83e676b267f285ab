# `sync` changed a file through a name in another case

**Found by** a developer (a model), with checkouts on case-insensitive FUSE file systems.

**Symptom.** The store added and then deleted `SAME`. `sync` deleted the local `same`, which the next save would publish. `A` was merged with `a`.

**Cause.** The file system resolves both names to one file, and both got a record.

**Fix.** There, a new or restored path is left unwritten if one of its components exists under another spelling. A directory that is renamed only in case is pruned, and then written by the retry of the same sync.

**Cost.** There, a batch lists the directories above its new files.

**Test.** `TestSyncAddsNoFileThroughAnAlias`, `TestRestoreReplacesNoFileThroughAnAlias`.

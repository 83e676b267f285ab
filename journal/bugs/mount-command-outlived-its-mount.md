# A command that outlived its mount caused a lost change and a missed assertion

**Found by** independent testers (models) of mounts and of earlier leads.

**Symptom.** A `sync` from before a kill moved the base under the next mount, which kept serving the old content. `save --assert-read` missed a file that was read during a command, if the mount then stopped.

**Cause.** A command did not check its mount after it had locked the state. Reads during a command stayed in memory, because a save could delete the log.

**Fix.** Each step asks the mount again after it has locked the state. The mount logs every read at once. A save renames the log first, and the mount repeats an append if it finds the file gone.

**Cost.** One more ioctl for each step, and one `lstat` for each open during a command.

**Test.** `TestCommandThatOutlivesItsMountChangesNothing`, `TestFileThatIsReadAgainDuringASaveEntersTheNextLog`.

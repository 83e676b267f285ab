# `save` deleted a file that had moved into a nested repository or a submodule

**Found by** an independent tester (a model) of the write path.

**Symptom.** After `git init parser; mv src/parser.rs parser/`, `save` published only the deletion, with exit code 0.

**Cause.** The check for unsavable targets searched only outside the prefixes.

**Fix.** It also searches the unignored files of those directories for the recorded inode. For a record without one, as on tmpfs, equal content counts if the file has the timestamps of a rename.

**Rejected.** Equal content alone: a clone that replaces vendored sources has it, and so has a `LICENSE`.

**Cost.** A save with a deletion that no added file explains reads the metadata of the unignored files in those directories. A copy followed by a deletion is not seen as a move.

**Tests.** `TestSaveRefusesHalfOfAMoveIntoARepository`, `TestSaveDeletesAFileThatHasAnOmittedCopy`.

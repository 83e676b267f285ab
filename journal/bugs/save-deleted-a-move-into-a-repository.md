# `save` deleted a file that had moved into a nested repository or a submodule (partly open)

**Found by** an independent tester (a model) of the write path.

**Symptom.** After `git init parser; mv src/parser.rs parser/`, `save` published only the deletion, with exit code 0.

**Cause.** The check for unsavable targets searched only outside the prefixes.

**Fix.** It also searches the unignored files of those directories for the recorded inode.

**Failed attempt.** For a record without an inode, equal content counted if the file had the timestamps of a rename. An independent tester (a model) of checkouts showed that a clone has them after `chmod -R`.

**Still open.** An empty file, and one without a recorded inode, as on tmpfs or right after its save.

**Rejected.** Equal content alone: a clone that replaces vendored sources has it, and so has a `LICENSE`.

**Cost.** A save with a deletion that no added file explains reads the metadata of the unignored files in those directories.

**Tests.** `TestSaveRefusesHalfOfAMoveIntoARepository`, `TestSaveDeletesAFileThatHasAnOmittedCopy`, `TestSaveDeletesAFileThatHasACopyWithANewModeInARepository`, and the expected failure `TestKnownIssueSaveDeletesAFileThatMovedToAnOmittedPath`.

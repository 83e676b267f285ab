# The revert that was advised for one file restored abandoned edits

**Found by** an independent tester (a model) of the write path.

**Symptom.** For a file in which the reverted agent overwrote another's work, `revert` advised `--since` that work's position. That also restored edits to other files which the agent had made before that position and undone since. After a dry run, the advised command saved.

**Cause.** The advice was about one file, and `revert` could select only all of an agent's files.

**Fix.** `revert --agent --since` takes `--path`. The advice has it, and keeps `--dry-run`. Advising `cat | put` was rejected: it stores an empty file if `cat` fails, and cannot restore a deletion.

**Cost.** One flag, and one command for each such file.

**Tests.** `TestAdvisedRevertOfAnOverwrittenFileChangesNoOtherFile`.

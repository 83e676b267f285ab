# Revert left no way to restore dependent files

**Found by** an independent tester (a model) of the tools.

**Symptom.** After one later edit of one file, `revert` left out 47% of the other files of this project's commits, as possible halves of a move. Only `--force` restored them, and it also discarded the later edit.

**Cause.** The history does not record moves, so the dependencies are conservative, and no flag overrode only them.

**Fix.** `--ignore-dependencies` leaves out only the edited files and collisions. The error prints the whole command. Its first version printed `--server` in brackets, as the flag library formats a list, so that command failed.

**Cost.** The default leaves out as many files as before. With the flag, a real move can be split.

**Tests.** `TestAdvisedRevertRestoresDependentsAndKeepsTheLaterEdit`.

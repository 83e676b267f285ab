# Another repository completed an interrupted import

**Found by** an independent tester (a model) of the tools.

**Symptom.** An import was killed while it deleted the old half of a rename. After the import of a second repository, an export committed that partial tree.

**Cause.** Any commit's record completes every open attempt, because its import deletes or refuses what remains of them. That check covered written files, but not deleted ones.

**Fix.** A plain import also refuses while an interrupted one has deleted a file that the source neither has nor deleted itself, unless the source descends from that commit. The error says to finish that import first.

**Cost.** One more history scan for each interrupted import. A source that shares paths with the tree but has no known ancestor, such as a shallow clone, still counts as a later version of the same repository. That goes unnoticed if no file of the interrupted one remains (`TestKnownIssueShallowCloneOfAnotherRepositoryCompletesAnInterruptedImport`).

**Tests.** `TestAnotherRepositoryDoesNotCompleteAnInterruptedImport`, `TestLaterCommitCompletesTheDeletionsOfAnInterruptedImport`.

# An import took another repository's commit for a copy of a deletion

**Found by** an independent tester (a model) of the write path.

**Symptom.** An agent deleted a file of one repository, and a second repository was imported. Once the first had fetched the second's commit, as `export` advises, its next import restored the file and exited with 0. Nothing had been exported.

**Cause.** Every later import whose commit the repository had counted as a copy of the store. The second repository's commit lacks the file, which passed for the agent's deletion.

**Fix.** An imported commit does not hold the deletion of a path that a foreign part of the source's history has: the newest commits that descend from a root which that commit lacks, and not from the commit itself.

Two simpler rules were rejected. Requiring an ancestor of the source misses a merge of the two repositories. Never counting an import for a deletion refuses an upstream file at a path that an agent once used and deleted.

**Cost.** Two git commands for each import that is examined for a deletion. After a rewrite of the root commit, such an upstream file needs the advised export.
In a shallow clone every fetch adds a root, so the rule applies only to an import whose roots were recorded, as those of a new repository are.
Another tester (a model) showed that the bug so remains with shallow clones of merged repositories. No fix was tried: `TestKnownIssueShallowImportOfMergedRepositoriesRestoresADeletedFile`.

**Tests.** `TestImportKeepsADeletionThatPrecedesAnotherRepositorysImport`, `TestImportAcceptsAPathThatAnAgentDeletedBeforeTheRepositorysOwnImport`.

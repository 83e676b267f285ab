# A fetched commit of another repository blocked imports

**Found by** an independent tester (a model) of the tools.

**Symptom.** In a tree of two repositories, `export` advised fetching the second one's commit into the first. Plain imports of the first then refused every file of the second.

**Cause.** `findOwnImport` took any commit that the repository had for its own.

**Fix.** A commit is its own only if it shares history with the source.

**Cost.** One more `git merge-base` for each import and root that is examined.

**Tests.** `TestImportKeepsAnotherRepositoryWhoseCommitWasFetched`.

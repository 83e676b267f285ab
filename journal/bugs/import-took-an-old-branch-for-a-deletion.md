# An import took the merge of an old branch for a deletion

**Found by** an independent tester (a model) of the tools.

**Symptom.** A directory was split into a second repository, and both were imported. After the first merged a branch from before the split, its import deleted the second one's files, with exit code 0.
An agent's new file at such a path was refused.

**Cause.** The import compared each merge with every parent. Against an old branch, a merge repeats deletions from before the imported commit.

**Fix.** A path is deleted if the imported commit has it and the source does not. One that a commit in between changed also counts, because upstream may have merged and deleted an agent's file, but [an imported version only if upstream had its content](import-kept-a-file-of-a-merged-repository.md).

**Cost.** The import holds every path that changed since the imported commit in memory.

**Tests.** `TestImportDeletesOnlyWhatItsRepositoryDeletedSinceTheLastImport`.

# An import kept a deleted file after upstream merged two repositories

**Found by** an independent tester (a model) of the tools.

**Symptom.** Two repositories were imported into one tree. Upstream merged or squashed one into the other, and deleted a file. The import exited with 0 and kept it, and the next export added it back.

**Cause.** A regression of [another fix](import-took-an-old-branch-for-a-deletion.md). The import compared only one imported commit with the source, and took every other imported path for another repository's.

**Fix.** The newest import of every repository in the source's history is compared. A squash leaves no such ancestor, so an imported file is also deleted if a commit since the last import had its content.
If those commits had only other content at the path, the import refuses the file.

Keeping it in that case was the failed attempt, and is undone: a squash that edits the file has the same history as an unrelated file at that path, and only the first must be deleted.

**Cost.** The unrelated file is refused, as in f23ab09. A temporary, equal copy of another repository's file counts as a squash. An import runs one more `git rev-list` for each merged repository.

**Tests.** `TestImportAppliesDeletionsAfterUpstreamMergedTwoRepositories`, `TestImportDoesNotKeepAnotherRepositorysFileThatUpstreamSquashedAndDeleted`, `TestKnownIssueImportRefusesAnotherRepositorysPathThatUpstreamHadBriefly`.

**Second reading of 858c0cb4.** `TestImportDeletesOnlyWhatItsRepositoryDeletedSinceTheLastImport` became weaker: it lost the path that upstream added and deleted, and keeps the merge of an old branch.
The expected failure has that case, and still requires that the store is unchanged. The commit's other changes to tests are additions.

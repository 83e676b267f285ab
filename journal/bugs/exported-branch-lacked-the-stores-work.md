# An exported branch lacked the store's work

Found by independent testers (models) of git and of other products' bug reports, and in the project's own documents.

**`git rebase` lost changes.** A branch that continued across an import had the agents' changes in a merge commit. A rebase drops that commit, and replays the earlier exports.
The merge commit is now git's own merge of the import and the old tip, and an ordinary commit follows with the rest.
Rejected: a commit that reverts the old tip before the merge. If upstream has squashed that tip, a rebase skips the tip and applies the revert.
Cost: one more commit and one merge. In a shallow clone that lacks the common ancestor, the export asks for a new branch.

**An export exited with 0 and another tree than the store's.** It omitted redacted and undecodable versions, and files that git cannot hold, with a warning.
It now fails if the exported position has such a version, unless `--skip-unexportable` is set. An omitted version that a later commit replaces is still a warning.

**`--per-change` hid `Signed-off-by`.** git parses only the last paragraph as trailers, so cutlog's now join a message's own.

Tests: `TestRebaseOfABranchThatContinuesAcrossAnImportHasTheStoresWork`, `TestExportOmitsStoredFilesThatGitRefuses`, `TestPerChangeExportKeepsTheTrailersOfAMessage`.

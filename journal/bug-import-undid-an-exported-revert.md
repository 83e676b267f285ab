# An import undid a revert that a merge had dropped

**Found by** an independent tester (a model) of the tools.

**Symptom.** A change was exported, merged and then reverted. After an export to a new branch, a merge and an import, the change was back in the store. Every step exited with 0. Two squashes of one branch had the same effect. After a cherry-pick of the second of two exports, `--replace` discarded the first edit.

**Cause.** A new branch started on the imported commit, where the undo is no difference, so git's merge kept the first export. The import counted the second export because its tree held the path's state.

**Fix.** A new branch continues the newest export that `HEAD` has merged, if one of its paths changed again. No parent helps after a squash, so the import also checks each exported version of a path: it repeats git's merge of that version with the current one, and refuses if the source has a hunk by which that merge differs from the store. A later export that descends from the first and lacks the hunk shows that upstream restored it on purpose. Every export leaves a record in the git directory, so this works after its branch is deleted. The error names exports whose last commits have the undo as a difference. A rewritten export counts for a file only if merging the stored version into it adds nothing, or conflicts.

**Failed attempts.** The model test found that advice insufficient twice: a plain import sees fewer exports than the `--replace` that it advises, and a path can have several undone versions.

**Cost.** A new branch's parent can depend on `HEAD`. A refused plain import compares the trees twice. A path that was edited after an export costs a history query and some reads.

**Not covered.** An import that makes the tree equal to a commit ends the check, so the later merge of an older export counts as upstream's change. Nor does another clone know an export that was squashed without its trailers (`TestKnownIssueImportUndoesARevertOfAnUntraceableSquash`); checking every stored version instead would read the whole history of each path.

**Tests.** `TestNewBranchCarriesTheRevertOfAMergedExport`, `TestImportRefusesToUndoARevertThatAMergeDropped`, `TestPlainImportDoesNotRestoreARevertedFile`, `TestImportKeepsARevertThatIsOlderThanTheLastImport`, `TestImportKeepsAnEditThatACherryPickOmitted`.

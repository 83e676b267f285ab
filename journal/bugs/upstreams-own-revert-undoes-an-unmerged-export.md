# Upstream's own revert undoes an unmerged export

**Open.** Found by an independent tester (a model) of imports.

**Symptom.** Agents' edit is on an export branch that upstream never takes. Upstream makes the same edit by itself, and reverts it.
The import exits with 0 and undoes the agents' edit. `git merge` keeps it, and so does an import without that export.

**Cause.** `candidate.isShared` takes equal text in any export as evidence that upstream squashed that export and then reverted it.

**Failed attempt.** Requiring the export's trailers keeps the edit. But upstream's revert of a whole squash without trailers then conflicts,
and that must stay free of conflicts. Three process tests and one case of `TestBaseSearch` failed, so the change was dropped.

**Left to try.** Accept a commit without trailers only if it has every change of the export. An export of one hunk stays undecidable.

**Test.** `TestKnownIssueUpstreamsOwnRevertUndoesAnUnmergedExport`.

## Needless conflicts from the same tester

Both are open, and both merged before the [new merge base](../import-evidence.md). No fix was tried.

| Case | Likely cause | Test, after `TestKnownIssue` |
| --- | --- | --- |
| Agents edit an exported line of a `merge=union` file again, and upstream squashes the export. | `tenure.addVersion` counts the rewritten line as a return to the base. | `ImportConflictsWithAnEditOfASquashedUnionLine` |
| Upstream rebases a `--per-change` export, agents undo it, and `gc` runs. | `loadExports` skips a collected commit that is not the export's last. | `ImportConflictsWithACollectedRevertOfARebasedExport` |

# Upstream's own revert undid an unmerged export

Found by an independent tester (a model) of imports.

**Symptom.** Agents' edit is on an export branch that upstream never takes. Upstream makes the same edit by itself, and reverts it.
The import exits with 0 and undoes the agents' edit. `git merge` keeps it, and so does an import without that export.

**Cause.** `candidate.isShared` takes equal text in any export as evidence that upstream squashed that export and then reverted it.

**Failed attempt.** Requiring the export's trailers keeps the edit. But upstream's revert of a whole squash without trailers then conflicts,
and that must stay free of conflicts. Three process tests and one case of `TestBaseSearch` failed, so the change was dropped.

**Fix.** The commit that introduced the hunk must have the export's trailers, or the whole export: a merge of the export into that commit, or into its parent, must give the commit's tree.
The first form allows a squash with further changes, and the second a squash into a union file. Otherwise the hunk stays out of the base, and the import conflicts.
If the clone lacks the export's commit, its tree is rebuilt from the store, with the edits that earlier merges left there.

**Cost.** Up to two merges for each pair of a reverted commit and an export, and none in any other import. These now conflict: the revert of a squash that a reviewer edited,
and that of a `--prefix` export whose commit is gone, since no record has the prefix. Both need a squash without trailers.

**What no fix can decide.** If upstream's own commit has every change of the export, `git merge --squash` with the same message gives the same commit ID, and the store is the same too.
A whole squash must stay free of conflicts, so upstream's revert then applies.

**Test.** `TestUpstreamsRevertUndoesAnExportOnlyIfUpstreamHadAllOfIt`.

## Needless conflicts from the same tester

Both merged before the [new merge base](../import-evidence.md).

| Case | Cause and fix | Test |
| --- | --- | --- |
| Agents edit an exported line of a `merge=union` file again, and upstream squashes the export. | A union's insertion has no fixed index, so any version without its lines counted as a revert. It is now an edit if the next version has a new line there, and no later one is back at the base. | `TestAgentsRewriteASquashedLineOfAUnionFile` |
| Upstream rebases a `--per-change` export, agents undo it, and `gc` runs. | The trailers of a collected position cannot be verified, so its commit counted as upstream's own. It now belongs to the verified export that continues it. | `TestImportKeepsACollectedRevertOfARebasedExport` |

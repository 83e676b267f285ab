# A collected gap conflicted in the nightly cycle

`TestThreeNightsGiveTheTreesThatGitGives` found it, once, in a full CI run on a loaded machine. No release has it.

**Symptom.** Agents edit a file, upstream merges the export, and `gc` runs. The second import that changed the file exited with 3: "the source may undo a revert".

**Cause.** The [rule on collected gaps](collected-patch-undid-a-revert.md) took a version as merged only if the merge base had exactly its content. The first import moves the base past that content.
The test failed only if an agent, and not the concurrent import, was the last to save the file before `gc`.

The rule had a second false conflict in that cycle, which the test does not reach: agents edit the file between the export and `gc`, and upstream changes other lines.

**Fix.** An edit before a gap conflicts only while upstream has taken no export. That is recorded, so later imports and edits do not change it. An export of a prefix is never settled, so it counts once it exists.
A version that restores the imported file still conflicts, unless it precedes a settled export and the file has changed since.

**What was tried.** Exempting only the versions in a taken export leaves the second false conflict. After `gc`, two ordinary edits look the same as a change, its revert and another edit, so no rule can both catch that revert and keep the cycle free of conflicts.
Exempting every settled version, also a restored one that is still current, let a late squash of an earlier, collected export undo a revert.

**Cost.** Once upstream has taken an export, a patch of a collected version can again undo a revert if agents made another edit in that file.
A file that agents changed and restored before `gc`, and have not touched since, still conflicts with upstream's next change. Import before `gc` to avoid the first.

**Tests.** `TestImportsAfterATakenExportAndACollectionHaveNoConflict`, `TestCollectedRestoreConflictsUnlessItIsSettledAndEdited`, `TestKnownIssueCollectedPatchUndoesARevertAfterATakenExport`.

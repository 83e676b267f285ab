# A partial import blocked exports, or was exported

Found by an independent tester (a model) of the tools.

## Symptoms

An import failed halfway on a collision or a concurrent save. Its rerun then asked for an export, and the export for the rerun. A killed directory import, in contrast, was exported with 256 of 8,000 files.

## Cause

The plan did not look for collisions, and an export could only take a position whole. Directory imports had no records, and an export to an empty repository skipped the check.

## Fix

Collisions are refused first. A resumed import keeps the edits of files that it had finished. Once agents have saved, an export leaves out the unfinished import's changes.

Completing the import around a conflicting edit was rejected: the next export would undo upstream's change to that file.

## Cost

An export reads the history since the start of an unfinished import, and writes the whole tree. A plain directory import lists the stored tree.

## Tests

`TestImportRefusesCollisionsBeforeSaving`, `TestInterruptedImportResumesAndKeepsLaterEdits`, `TestEditThatBlocksAnInterruptedImportCanBeExported`, `TestExportRefusesAPartOfADirectoryImport`.

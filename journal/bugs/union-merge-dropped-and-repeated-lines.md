# A union merge dropped and repeated lines

Found by independent testers (models) of git and of other products' bug reports. Two appended records with the same first and last lines became one record with a duplicate key, in `put --rebase`, `sync` and `import`.
An import also repeated the unchanged lines between two nearby conflicts, and stored an exported line twice after an import during its review.

Causes: `linediff` wrote the common prefix and suffix of a conflict once, which is right only between markers. The import used `git merge-file --union`, which joins nearby conflicts. The merges of bases ignored the attribute.

Fix: `linediff.MergeUnion` writes both hunks whole, and the import calls it for every merge. `--on-conflict` uses `linediff` too. The repeated exported line is a matter of the [merge base](../import-evidence.md).

The change could not land alone: the old merge base relied on the shared prefix being written once, to see that a tree contained an export.

Cost: if one side's hunk starts with the other's, the shared lines now appear twice, unless an import knows them from an export.

Tests: `TestMergeOutcomesAndReversibility`, `TestUnionMergeKeepsBothHunksWholeAndRepeatsNoContext` and `TestUnionFileHasAnExportedLineOnceAfterAnImportDuringItsReview`.

# An import's second conflict is not rolled back

Open. Found by an independent tester (a model) of import. If the import after a rolled-back one loses a conflict too, it stays partial, and wrongly says that another import overlaps it.
Nothing is lost, and the export that the error names works.

No record ends a rolled-back attempt, so `checkOtherImports` counts it as unfinished. No fix was tried. Ignoring attempts of which nothing remains is not enough:
`findRollbackGuard` protects a concurrent import only from the rollback of the oldest unfinished attempt, so a later one could delete files that such an import skipped.

Test: `TestKnownIssueSecondConflictIsNotRolledBack`.

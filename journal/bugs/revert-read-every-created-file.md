# Revert kept the words and lines of every created file

**Found by** an independent tester (a model) of the tools.

**Symptom.** With one later edit, the revert of 2,000 new files (200 MB) took 17 s and 747 MB instead of 0.2 s and 35 MB.

**Cause.** A regression of [another fix](revert-duplicated-a-verbatim-move.md), which summarized every created file in full.

**Fix.** A created file is read only if its change removed a line from another file, and only such lines are kept. The same revert takes 0.1 s and 36 MB.

**Cost.** If that change also replaced a line, the revert takes 3.0 s and 116 MB, against 2.3 s and 79 MB before both fixes.

**Tests.** `TestRevertSummarizesOnlyTheMovedLinesOfCreatedFiles`, `TestRevertDoesNotDuplicateAVerbatimMoveWhoseTargetWasEdited`.

# Revert duplicated a function that was moved verbatim

**Found by** an independent tester (a model) of the tools.

**Symptom.** One change moved a function among larger edits, and another agent edited the target. The revert restored the source, so both files had the function.

**Cause.** A moved line made only the target depend on the source.

**Fix.** The source depends on the target too. Reversing the existing dependency changed nothing in the replay below: its targets omit created files, and files that are left out.

**Cost.** In a replay of this project's commits with one later edit each (279 cases), duplicated functions fell from 7 cases to 0, and the other files that were left out rose from 1,225 to 1,325 of 2,514.
A revert that leaves out a file also [reads some created files](revert-read-every-created-file.md).

**Tests.** `TestRevertDoesNotDuplicateAVerbatimMoveWhoseTargetWasEdited`.

# Revert dropped a function that was moved verbatim

Found by an independent tester (a model) of revert. One change moved a function between existing files, deleted other code in the source, and added other code to the target.
After another agent edited the source, the revert restored the target alone, so the function was in no file.

Every rule compared the shared text with the whole loss or gain of a file. Now, within one change, one line that the source lost and the target gained makes the target depend on the source.
A line does not count if the source still has it, the target already had it, or more than 16 files lost it; otherwise boilerplate would relate most files.

The cost is a hash for each such line, and that a coincidence, such as an import that one file drops and another adds, leaves the second file out too.
With functions of Go's standard library (3 deleted, 3 added), a moved one is lost in 0 of 60 reverts; the tester measured 10 before. Without a move, the target is left out in 15 of 60, up from 12.

Still open: such a move in two changes (`TestKnownIssueRevertSplitsASmallMoveOfTwoChanges`). The rule was not tried across changes, where coincidences grow with the agent's history.

Test: `TestRevertKeepsAVerbatimMoveAmongLargerEdits`.

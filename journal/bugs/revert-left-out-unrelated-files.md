# Revert left out unrelated files

Found by an independent tester (a model) of revert. A change renamed a call in 30 files and dropped a blank line in one, which another agent then edited. The revert restored nothing.
A deleted and recreated file likewise kept every file that the agent had created.

Any removed line counted as moved to any added one. Now the target must have gained more than a third of the lost words, or those must be more than a third of its gain. Case is ignored, and identifiers are split.

The cost is that a move into an existing file, or in two changes, is missed if it replaces most words. The history then equals that of unrelated edits (`TestKnownIssueRevertSplitsAMoveThatReplacesItsWords`).

Test: `TestRevertRestoresFilesThatGainedNoneOfTheRemovedWords`.

## No rule decides the open cases

A change records paths and contents, and no intent. Take an agent that deletes `old` and creates `new` with none of its words, and another that then writes `old`.
If `new` is a rewrite, it must stay; if it is unrelated, it must go, as it does in f23ab09 and in the test's case `deleted-file`. Both are the same history, so every rule gives both one result.
The same holds for two edits in one change (`TestRevertRestoresTheRestOfAChangeThatEditedLinesInPlace`), and for a line that one change drops and another adds, whether it moved or is a common one.

The only rule without a guess keeps every file that gained text once a file that lost text is left out. It ends partial reverts, and the one way on, `--force`, discards the other agent's edit.
The present rules already go far that way: in an independent tester's (a model's) replay of this project's commits, one later edit left out 1,292 of 2,769 other files, against 0.4% in f23ab09.
So the rule for verbatim lines was not extended across changes. Deciding these cases needs writers to record their moves. In each, `revert` lists the source and exits with 3, and the text stays in the history.

This fix replaced the content in `TestRevertKeepsARewrittenMoveOfTwoChanges` with one that shares words. Its three original cases are those of `TestKnownIssueRevertSplitsAMoveThatReplacesItsWords`.

# Revert left out unrelated files

Found by an independent tester (a model) of revert. A change renamed a call in 30 files and dropped a blank line in one, which another agent then edited. The revert restored nothing.
A deleted and recreated file likewise kept every file that the agent had created.

Any removed line counted as moved to any added one. Now the target must have gained more than a third of the lost words, or those must be more than a third of its gain. Case is ignored, and identifiers are split.

The cost is that a move into an existing file, or in two changes, is missed if it replaces most words. The history then equals that of unrelated edits (`TestKnownIssueRevertSplitsAMoveThatReplacesItsWords`).

Test: `TestRevertRestoresFilesThatGainedNoneOfTheRemovedWords`.

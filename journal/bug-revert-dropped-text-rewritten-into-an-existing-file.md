# Revert dropped text that was rewritten into an existing file

Found by an independent tester (a model) of revert. One change moved text into an existing file and renamed its identifiers, and another agent
edited the stub. The revert left the stub and restored the target, so no file held the text.

Only created files depended on a file that lost text. Now a file that grew also depends on those that the same change cut to less than half.
Relating all files of a change would end partial reverts, so a smaller rewritten part is still missed (`TestKnownIssueRevertDropsASmallRewrittenPart`).
The cost is that a revert leaves out more files.

Test: `TestRevertNeverUndoesHalfOfAMove/rewritten-into-existing`.

# Revert dropped text that was rewritten into an existing file

Found by independent testers (models) of revert. One change moved text into an existing file and renamed its identifiers, and another agent
edited the source. The revert left the source and restored the target, so no file held the text.

Only created files depended on a file that lost text. The first fix compared file sizes, and missed a small part, and a target that had been larger.
Now every file that got new lines depends on each file from which the same change removed lines without replacing them.

Relating all files that a change touched was rejected: a contested file with one modified line would then keep the whole change, and partial reverts work today.
So text that is rewritten, moved to an existing file and replaced by as many lines is still missed. The history holds the same for two independent edits
(`TestKnownIssueRevertTakesARewrittenExchangeOfLinesForTwoEdits`, `TestRevertRestoresTheRestOfAChangeThatEditedLinesInPlace`).

The cost is that a revert leaves out more files. One that leaves out any file, or is divided, compares both sides of the reverted edits.

Tests: `TestRevertNeverUndoesHalfOfAMove`, cases `rewritten-into-existing`, `rewritten-over-larger` and `rewritten-line`.

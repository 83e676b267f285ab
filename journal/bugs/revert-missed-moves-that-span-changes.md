# Revert missed moves that span changes

Found by independent testers (models) of revert.

An agent saved a rewritten copy in one change and deleted the original in another, and a second agent wrote the old path. `revert --agent` deleted the copy, because only similarity related two changes.
Now a file that was deleted or reduced to a stub, and whose content nothing else accounts for, keeps the agent's created files with it.
The reverse dependency was rejected: any edit of a new file would keep every deletion, and restoring a deleted file loses nothing.

An agent merged `a` into `b`, and a second one moved that text on to `c`. `b` was as before, so it counted as reverted, and the revert restored `a` with exit code 0.
Now such a path counts as edited if the change that undid it also wrote a path outside the revert. Counting every undone path would block the rerun of a divided revert.

The cost is that a revert leaves out more files, and looks up who undid a path.

Tests: `TestRevertKeepsARewrittenMoveOfTwoChanges`, `TestRevertNeverUndoesHalfOfAMove/merged-and-moved-on`, `TestRevertCompletesAMoveThatAnotherAgentUndidInPart`.

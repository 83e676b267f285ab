# Revert undid half of a move

Found by an independent tester (a model) of the tools.

## Symptoms

- One agent moved `a` to `b`, and another moved or deleted `b`. `revert` restored `a` with exit code 0. If the first agent had moved the other's edit on to `c`, that edit was in no file.
- A change left a stub at the old path, divided a file, renamed and rewrote one, or renamed an empty one. After another agent wrote one of the paths, `revert` undid the rest, and the content was in no file or in two.

## Cause

A path that was absent before and after was not in the plan, so nothing could depend on it. And only similarity related two paths, so whatever it missed counted as independent.

## Fix

The plan keeps each reverted operation with both of its sides. A path with a later edit blocks its dependents even if it needs no restoration.
Within one change, a created file that no exact move or copy explains depends on every file that the change deleted or removed text from, and a deleted file on every such created one.

Removing the comparison of content altogether was considered and rejected: text that moves between two existing files, or in two changes, shows nowhere else. It stays, but can only add dependencies.

## Cost

More files are left out, with exit code 3, when a change mixes unrelated creations and deletions. `--force` restores them.

## Test

`TestRevertNeverUndoesHalfOfAMove`.

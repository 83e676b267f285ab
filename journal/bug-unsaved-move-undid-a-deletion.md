# An unsaved move undid another agent's deletion (partly open)

**Found by** an independent tester (a model) of the write path.

**Symptom.** After `mv auth login`, a revert deleted `auth/debug.go`. `sync` and `save` exited with 0, and published `login/debug.go`.

**Cause.** A sync took the absent file for an equal deletion.

**Fix.** If both sides lack a file, the sync scans for a new file with its recorded inode or its content. Unless the store has that path too, it gets the conflict of an edited file that the store deleted.
Content does not count if another local deletion has it as well.

**Rejected.** Labeling every such deletion without a scan: the label would outlive the sync, and refuse a deliberate return of the file. Equal names, which are a guess.

**Still open.** An empty file, and an edited or duplicate one without a recorded inode, equal a deletion beside an unrelated new file. If the scan fails, the sync goes on without this check.

**Cost.** A sync that deletes a locally absent file scans the checkout and reads its new files.

**Tests.** `TestSyncReportsAMoveOfADeletedFile`, `TestSyncAcceptsEqualMovesAndDeletions`, and the expected failure `TestKnownIssueSyncMissesAnEditedMoveOfADeletedFile`.

# An unsaved move undid another agent's deletion

**Found by** an independent tester (a model) of the write path.

**Symptom.** After `mv auth login`, a revert deleted `auth/debug.go`. `sync` and `save` exited with 0, and published `login/debug.go`.

**Cause.** A sync takes the absent file for an equal deletion.

**Failed attempt.** If both sides lacked a file, the sync scanned for a new file with its recorded inode or its content, and gave it the conflict of an edited file that the store deleted.
An independent tester (a model) of checkouts broke it, and it was undone:

- A new copy of a `LICENSE` that was still tracked got a false conflict, and `restore .` deleted it.
- Equal files with one name share a conflict label, whose updates are quadratic: a sync with 8,000 of them took 9.7 s instead of 1.05 s. Using only inodes would keep that cost.
- It missed the move after a `sync --at` a position before the file existed, and whenever a directory vanished during its scan.

**Rejected.** Labeling every such deletion without a scan: the label would outlive the sync, and refuse a deliberate return of the file. Equal names, which are a guess.

**Fix.** The preflight takes the contents that both sides deleted, also by a deletion that an earlier sync deferred. It leaves out empty ones, those that the store renamed, and those that another tracked file has. Each new file with such a content gets the conflict `deleted_in_store`, without a label. That avoids the three faults of the first attempt.

A second round added moved and edited files: a new file also gets the conflict if the lines that it shares with such a content are half of the larger, as in git's detection of renames.
The sync then reads the deleted versions, unless every new file matches exactly. If they were collected, the deletion has a conflict already.

**Still open.** A file that is moved again after the conflict is a new file.

**Cost.** A sync that meets a deletion on both sides reads the records, walks the directory and hashes the new files. In a mount, a copy of an unfetched file with the same content gets a false conflict.

**Tests.** `TestMoveAndEditOfAFileThatTheStoreDeletedIsAConflict`, `TestMoveOfAFileThatTheStoreDeletedIsAConflict`, `TestSyncAcceptsEqualMovesAndDeletions`, `TestSyncAcceptsANewCopyOfAFileThatBothSidesDeleted`.

# A restored cluster reused positions, or stalled

**Found by** an independent tester (a model) of operations.

**Symptom.** After all directories were restored, a client that sent `Cutlog-History` overwrote a version that it had never read. Copies that were taken host by host never published again.

**Cause.** A restore looked like a restart, so the history kept its ID. And the newest voter's copy had cuts of records that no log server's copy held.

**Fix.** `node.witness` holds its own birth time, so a node knows that it runs on a copy. If a majority of the voters do, and most members do too or are empty, no [witness](lost-commits-renumbered.md) remains.
The leader then asks the log servers for their tails, deletes the cuts from the first that they cannot supply, fences every agent, skips the segment IDs that the lost part may have used, and commits a new history ID.
The ID keeps its root, by which the nodes follow. They delete what they derived, and start again.
At first the status could be clean for a moment before the new ID, and clients connected to the old history. So a node on a copy counts as not ready until a leader confirms it.

| Rejected | Reason |
| --- | --- |
| A new ID at every restart of the voters | It would end every checkout after a power loss. |
| The inode number, or the change time | ext4 reuses the first, and `chown` changes the second. |
| Continue from the median voter's log | It fits three equal hosts only. |
| Drop only the missing records | Later positions would shift, and a base version would name another change. |

**What cannot be detected.** A snapshot of every volume restores every bit that the nodes can read, birth times too. The operator declares such a restore by appending to `node.witness`.
An HTTP client that omits `Cutlog-History` is fenced, but not if its agent is newer than the copy and another client opens that name to the same epoch.

**Cost.** A restore rebuilds the indexers and resolvers. Moving all directories in one stop counts as a restore, unless `node.witness` is deleted.

**Tests.** `TestRestoredCopyBeginsANewHistory`, `TestCopiesOfDifferentMomentsRestoreACommonPrefix`, `TestMovedDirectoriesKeepTheHistory`, `TestRestoreWithoutALogServersCopyWaitsAndDeletesNothing`,
`TestNodesThatMissedARestoreServeNothingOfTheLostPart`, `TestRestoreKeepsTokensAndLaterRevocations`. `TestUndeclaredSnapshotRestoreKeepsTheHistoryID` shows the limit.

# An error changed what a mount showed

**Found by** independent testers (models) of mounts and of earlier leads, and a reviewer (a model).

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a command during an outage or after `gc`, a working directory was empty, and two appenders overwrote each other. | A failed listing detached every child. | Directories and local files stay. The kernel repeats the other lookups, which keep their nodes. | `TestFailedListingsKeepLocalFiles` |
| `rm` failed with ENOSPC, and `save` published the deletion. | The directory was created after the commit. | It is created before. A committed deletion is a success. | `TestFullDiskChangesNothing` |
| A repeated `mv DIRECTORY` moved a part. | A claim that failed after its commit was not finished. | The mount closes the state, and the next claim recovers it first. | `TestRepeatedRenameOfADirectoryMovesEveryFile` |
| A write failed with ENOSPC, and was partly stored. | `WriteAt` repeats a short write, and returns the error of the repetition. | One `pwrite`. | `TestFullDiskChangesNothing` |
| A redacted `.gitignore` was missing, and `save` published ignored files. | The mark of the unwritten path counted as a claim. | The path stays lazy. Its open, and each claim below it, give EIO. | `TestRedactedRuleFileGivesIOErrors` |
| A killed sync brought back a file whose deletion was saved. | The claim ended one transaction before the position moved. | Both are one transaction. | `TestSavedDeletionStaysClaimedUntilHeadMoves` |
| `sed -i` on an edited file gave EIO during an outage. | The directory's listing was gone after a sync, a new mount or an eviction. | The listings of local directories are loaded in advance, and are never evicted. | `TestEditedFilesNeedNoClusterAfterASyncOrAMount` |

Two more were found by reading. If the state does not open after a sync, lazy files now give EIO instead of their old content, and each request tries again (`TestLazyFilesGiveIOErrorsUntilTheStateOpensAfterAStep`).
An `lstat` error of a directory is no longer reported as success; that has no test.
The first fix for the redacted file kept its mark after a saved deletion, so the file would have returned (`TestSavedDeletionOfAnUnreadableFileIsClaimed`).

**Cost.** A mount lists its local directories before it is ready, and keeps those listings in memory. After a failed listing, a directory that the sync removed stays visible until a later command.

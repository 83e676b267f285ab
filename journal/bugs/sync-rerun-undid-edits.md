# The rerun of a killed sync undid work

**Found by** an independent tester (a model) of the work tools.

**Symptom.** A file that the killed sync had created, and that the user then shortened, got its lines back. If `.cutlog/staging` was deleted in between, the next save reverted 4,985 files of another agent.

**Cause.** The recovery guessed. A prefix of the target passed for an incomplete write, and an absent staged file for an installed one.

**Fix.** New files are staged and flushed like replacements, so no incomplete file is ever in the tree, and deletions have intents too. Each installation appends a line to `staging/installed`. Without the staged file and the line, the content decides, and a file that is neither the old nor the new one is a conflict.

The inode was rejected as evidence, because an editor's new file can get that of a deleted staged file. So was keeping a hard link in `staging/`: deleting it changes the ctime, and the first scan would read the whole tree.

**Cost.** Each new file takes a rename and a second flush. A first checkout of 45,912 files used 4.8 to 5.2 s of user time instead of 2.5 to 2.6. It took 9.8 to 14.0 s instead of 3.7 to 13.1, in three alternating runs at a load average of 270 on 32 cores.

**Test.** `TestRerunOfAKilledSyncKeepsEditsOfNewFiles`, `TestRecoveryNeedsEvidenceOfAnInstallation`, `TestStagedFileThatIsDeletedDuringTheSyncBlocksItsPath`.

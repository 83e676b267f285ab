# A checkout trusted a file after a failed flush

**Found by** an independent tester (a model) of storage.

**Symptom.** A sync failed in `fsync`, and its rerun succeeded. After a remount the file held zeros, and `changes` listed nothing.

**Cause.** Linux marks a page clean when its writeback fails. The rerun read the right content from the page cache, and its `fsync` had nothing to write. `save` had the same flaw.

**Fix.** A sync flushes a new file before it enters the tree, and a rerun stages it again. The user's own files cannot be written again safely, so a failed flush maps the file and atomically adds 0 to a word of each page, which makes the pages dirty.

**Cost.** A failed flush changes the file's mtime. For a file that the user may not write, the error says to replace it with a copy.

**Test.** `TestFailedFlushMarksThePagesDirtyAgain`, `TestRecoveryNeedsEvidenceOfAnInstallation`.

# A power loss after a move or a restore lost the history

**Found by** an independent tester (a model) of the operator's procedures.

**Symptom.** The data directories were unpacked with `tar`, as the manual says. `status` exited 0, and saves were applied. After a power loss on all hosts within 30 s,
the copied tables and logs were empty, and every sequencer discarded its state. The backup held the earlier history, but not the saves since.

**Cause.** Each store flushes only the files that a crash of its own could have left unflushed. It takes the others as durable, because it flushed them once. Their copies were not.

**Fix.** Before any store opens, a node flushes every file and directory in its data directory, and the directories above it. A failed flush drops the file's cached pages, and ends the start.

**Rejected.**

- A `sync` step in the manual: nothing would notice its omission.
- Flushing only a directory that is recognized as a copy: a move deletes the file that tells.
- One `syncfs`: a restart would wait for the writes of every other program on that file system, and macOS lacks it.

**Incomplete at first.** The first fix flushed only the ancestors of the resolved path. A second tester (a model) replaced the old directory with a symlink to the new one. A power loss undid that,
the nodes started on the old directories, and 23 acknowledged saves were gone without a problem in the status. Each directory that holds a symlink on the way is now flushed too.

**Incomplete again.** The archive of `cutlog dev` moves with the nodes' directories, and nothing flushed it. The test had moved no archive, because none was written in its first 20 s.
A checkpoint at each stop changed that: with the archive copied too, the power loss left `identity/history` corrupt, and no leader started. Each sequencer now flushes that archive at its start.

**Pitfall.** Closing any descriptor of `node.lock` releases the process's lock, so the walk skips it.

**Cost.** One `fsync` for each file at a start, 16 at a time. After a copy, the start waits until it is on the disk.

**Tests.** `TestMovedDataSurvivesAPowerLoss`, on an ext4 image, lost the history before the fix. `TestStartFlushesEveryFileExceptTheLock` needs no mount, and has a mutant. The simulator has no files.

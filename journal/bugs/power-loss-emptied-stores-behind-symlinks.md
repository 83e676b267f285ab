# A power loss emptied stores behind symlinks

**Found by** an independent tester (a model) of backups, restores and upgrades.

**Symptom.** `raft/` and `log/` were moved to another disk, host by host, and replaced with symlinks. After a power loss within the writeback interval, every sequencer had no data.

**Cause.** The [flush at a start](power-loss-after-a-move-lost-the-history.md) followed no symlink below the node's directory.

**Fix.** It follows each symlink that is a store or is in one, and flushes the directories on the way to its target. Other symlinks are the operator's, and may lead to a tree of any size.
The first version took every subdirectory for a store. Another tester (a model) so delayed a start by over 40 s, with a link to 150,000 files.

**Cost.** None without such symlinks.

**Tests.** `TestStartFlushesStoresBehindSymlinks`, with a mutant. The tester's power loss on ext4 images now loses nothing.

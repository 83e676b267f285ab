# Sequencers committed into deleted Raft log files

**Found by** an independent tester (a model) of the write path.

**Symptom.** The current log file was deleted under two running sequencers, and the status stayed clean. They later crashed while the third
was stopped, and 20 of 20 receipts changed position.

**Cause.** Writes and flushes of an unlinked file succeed. Pebble's descriptors hid a deleted store in the same way, and its flush was then
repeated for ever.

**Fix.** After each flush, the path must name the open file, and the file must have the previous frame, which an older copy lacks. Every 2
s, the same is checked for all log files, and the store's manifest and tables must exist. Otherwise the node exits. If flushed frames are
lost, it also marks the directory damaged, so that the start gate counts it as empty.

**Rejected.** Comparing only inode and size: `cp` keeps the inode, and log files have equal sizes.

**Cost.** Two `stat` calls and one read of 21 cached bytes for each frame.

**Tests.** `TestLostLogFileStopsTheStorage`, `TestChangedDirectoryStopsTheStorage`, `TestFlushOfADeletedStoreFails`.

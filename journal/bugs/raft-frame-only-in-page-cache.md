# A sequencer trusted a Raft frame that only the page cache had

**Found by** an independent tester (a model) of storage.

**Symptom.** One `fdatasync` failed on each sequencer. They restarted and worked. After the next clean reboot, 3 of 3 found a gap in their
logs and set their state aside.

**Cause.** Linux marks the pages of a failed flush clean. The restart read the frame from the cache, its own flush wrote nothing, and later
frames went to a new file.

**Fix.** A start writes the bytes that it replayed from the last log file to a new file, flushes it, and renames it over the old one.

**Rejected.** Dropping the cached pages, as the log store does for its much larger files. That is only advice to the kernel, and the log
would stay on the sector that failed.

**Cost.** Each start writes 4 MiB more.

**Tests.** `TestFrameOfAFailedFlushSurvivesRestartAndReboot`.

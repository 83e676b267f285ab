# A failing flush of the record index was repeated without end

**Found by** an independent tester (a model) of the write path.

**Symptom.** With `index/` deleted, or without free inodes, a log server took a whole processor, logged up to 9 MiB/s and ignored SIGTERM,
with a clean status.

**Cause.** Pebble repeats a failed flush at once, and a stop waited for that flush. Free space was measured in bytes only.

**Fix.** Each failure is followed by 100 ms of delay, and logged once a minute. A missing or unreadable file starts a rebuild, a full disk
is retried, and any other error ends the process. A stop waits for the flush or its failure. A disk with fewer than 32 free inodes counts as
full, for every role.

**Tests.** `TestIndexThatIsDeletedWhileOpenIsRebuilt`, `TestFailingIndexFlushDoesNotBlockTheStop`, `TestDiskWithoutInodesIsFull`.

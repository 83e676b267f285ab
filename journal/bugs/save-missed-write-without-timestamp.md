# A save missed writes that update no timestamp

**Found by** an independent tester (a model) of the work tools; the case of `mmap` was a documented limit.

**Symptom.** A save during one large `pwrite` stored torn content, and then there was nothing to save. A second store to a mapped page was missed too.

**Cause.** The kernel updates the timestamps at the start of a write, and at the first store to a clean page. The recorded signature thus also matched the later content.

**Fix.** A scan records a signature only if a lease shows that the file has no writer. Without reliable leases it flushes the file first, which makes its mapped pages clean. On tmpfs, where a store after a read updates nothing, it records none, and neither does a save. A read waits for a write in progress, and a save reads again if another one began.

An overlayfs on tmpfs is not recognized as tmpfs. A file that is written during four reads in a row is saved as last read, and stays an edit.

**Cost.** On tmpfs every scan reads every file. So does a scan of another user's files whose signatures are not current. An `open` with `O_NONBLOCK` for writing fails if it falls between the two calls that take and release the lease.

**Test.** `TestSaveFindsAWriteThatUpdatesNoTimestamp`.

# A killed empty node counted as having joined a restore

**Found by** CI: `TestRestoreWaitsForLogServersThatStartedEmptyAndWereKilled` failed once, and passed 13 reruns on loaded cores.
Only the end of one sequencer's log was kept. Its Raft index, compared with a passing run's, placed the failure in the last `restore-copies`.

**Symptom.** `restore-copies` refused the real copies of two log servers: "the directories are of several histories". Nothing was lost.

**Cause.** A node that starts empty wrote its owner's file first, and then its history ID and its witness file concurrently. Only the witness file says that the directory was empty.
A kill during the witness file's flush left an owner and the pending restore's ID, which reads as a node that has run in that history.
The next `restore-copies` then drew an ID for a restore of the restore, which no copy of the original fits. After a plain restart, such a node also counted as in place.
A delay of 5 s before the witness file reproduced the failure at the same step.

**Fix.** An empty node flushes its witness file before it claims the directory. That costs two flushes, on an empty start only. With a full disk the node still starts without the file.

Reading a missing witness file as "empty" was rejected: the directories of a bootstrap, and those of early releases, have none.

**Test.** `TestEmptyOriginIsStoredBeforeTheNodeRuns`.

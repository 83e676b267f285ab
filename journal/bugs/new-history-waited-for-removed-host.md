# A new history waited for a removed host

**Found by** an independent tester (a model) of operations.

**Symptom.** After a host was replaced, "Start a new history" failed on the new host, and the others waited for a removed voter.

**Cause.** The bootstrap took the first membership from the cluster file. The current one was deleted with the data directories.

**Fix.** Once a voter or a host of the file is removed, `cutlog serve` records the membership beside the file, and the next bootstrap replaces the file with it. A record does not apply to a file whose membership was edited.

**Cost.** That bootstrap rewrites the cluster file, without its comments. A host that missed a change has an older record.

**Tests.** `TestNewHistoryFormsAfterAHostWasReplaced`.

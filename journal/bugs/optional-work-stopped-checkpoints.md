# The failure of optional work stopped all checkpoints

**Found by** independent testers (models) of services, the archive, repair, capacity and thresholds.

**Symptoms and causes.** A commit depended on more than the upload of new positions.

| Trigger | What the commit depended on | Fix |
| --- | --- | --- |
| S3 Object Lock | `createMarker` deleted the earlier markers, and returned that error. | The sweeper deletes the markers that the newest one does not list. |
| A lost or corrupt object of a finished rewrite | Each job offered the same edit again. No scrub knew the object. | A job reads a reserved rewrite back before it takes the edit, and discards it after an error. |
| Any error of a collection, merge or snapshot | It failed the whole job. | The job returns its new positions with a `MaintenanceError`. The leader commits, spaces the retries, starts a scrub and reports it. |
| 4,000 tags in archived history, at 25 ms a read | `gc` read one page for each tag inside the job: over 80 s. | The reader keeps its last page. After 5 s the job leaves the collection to the next one, which keeps the heads read so far. |
| An added node that has not started; an emptied `file://` archive | Every node had to register in the archive, once for each process. | Registration is gone. A job reads the archive's identity before it writes. |
| One indexer's host unmounts the archive | The indexer wrote below the mount point, and the leader selected it again each time. | The same read. The leader also avoids a node whose upload it cannot see. |
| The leader's host alone cannot reach the archive (found by reading) | Nothing moved the leadership. | After 30 s without a checkpoint the sequencers probe the archive, and access is the last part of their connectivity score. |
| A job that fails late | Each retry uploaded everything under new keys: 20 GiB an hour. | A failed job deletes its own keys. So does a finished one when a later job proves that its attempt was abandoned. |

**Options that were dropped.**

- Ignoring the error of the markers' deletion would still have let a slow deletion delay the commit.
- The leader could delete all packs of abandoned attempts by their numbers. But a copy of the cluster uses the same numbers, and may commit one of them meanwhile. Only a writer's own random keys are proof.
- Reading a rewrite back inside the job would delay the commit by the read of a whole snapshot. The read runs in the background, and a job waits for it as long as for the rewrite.
- Reporting a rewrite's error once made `status` alternate, because the next job starts another rewrite and succeeds. The indexer keeps the error until a rewrite has finished.

**A consequence.** The leader used to take any earlier marker, with the newest one missing, for an old copy of the archive. Earlier markers now stay, so the loss of one marker would have stopped checkpoints.
It now writes the marker again if the archive has that checkpoint's manifest. Listings of markers start at the expected number, because a locked bucket gains 4,320 a day.

**Cost.** Two more requests for each job, one more read of each rewrite that outlives its job, and up to two hours of markers.
A history job whose optional part fails may upload its new positions twice. A host without the mount shows in that node's health, and no longer stops the others.

**Tests.** `checkpoint_liveness_test.go` in `sequencing`, `uploads_test.go` in `archive`, `jobs_test.go` in `resolver`, `TestDamagedRewriteIsDiscarded` and `TestFailedCollectionKeepsTheNewLayers`.
The simulator's jobs discard their uploads too, and a mutant discards those of a committed attempt.

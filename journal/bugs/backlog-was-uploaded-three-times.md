# A backlog was uploaded three times

**Found by** a run on 100 servers, with a burst that overloaded them for 155 s, and by a run on 200 that lost a zone.

**Symptom.** The last checkpoint was over 2 minutes old, 45 s after the load had ended. The archive wrote 450 MB/s for minutes, and held 160 GB where about 70 GB were expected.
`status` said that the checkpoint waited for the history's upload by a resolver that had been idle.
In the second run, one attempt took about 170 s, a resolver's disk filled, and 184,000 saves were refused.

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| The leader gave a job to one more node after 20, 40 and 80 s, whether or not it advanced. In the samples, all three members of a group upload at once. They share the archive and the log servers, so each copy slowed the first. | A running job reports its uploaded bytes, and each increase renews the timeout. |
| A node stopped a job only when it got one of a later attempt. A node that had lost the race got none, so it finished the upload, and then wrote snapshots that no checkpoint named. | A node cancels the jobs of an attempt when it learns of its commit. |
| A node that finished a late job still counted as failed. The next job went to another node, which abandoned the reserved snapshots and began them again. | A success clears the failure. |
| The history was one stream, which encoded, uploaded and verified in turn. It sent 8 to 10 MB/s on a third of a core, and was the last job in the second run. | A job with a long range uses up to three streams, each with its own files. |
| A lagging or unreachable node had a penalty of only 20 s, added to the time of its last failure. So it was preferred to a current node that had been late at any later time. | Every current node gets a job before any other does. |
| `status` named only the newest copy of the first job. Another resolver had been uploading the history at 10 MB/s all the time, and the jobs of the groups were unfinished too. | It names every node that runs the job, and counts the unfinished jobs. |

**Measurement.** In the leader's test harness, on a virtual clock, three indexers share an archive of 10 MiB/s, and the backlog is 1,000 MiB.
The checkpoint took 242 s and uploaded 2,410 MiB. It now uploads the backlog once.

A `cutlog dev` cluster with three indexers then saved 250 MiB in 24 s, to a mock of S3 that reads 5 MiB/s in total. Each version ran once, side by side on a shared machine.

| | Last save is in a checkpoint after | Uploaded until then |
| --- | --- | --- |
| before | 138 s | 549 MiB |
| after | 80 s | 259 MiB |

The history's three streams were tested only on a virtual clock. The runs' bytes were not attributed object by object.

**Options.**

| Option | Verdict |
| --- | --- |
| Progress renews the timeout without a limit | No. One slow node would delay all checkpoints for ever. |
| A minimum rate | No. A slow archive would cause copies again, where they do most harm. |
| A comparison with the other groups' jobs | No. A cluster with one group has no other job. |
| **Progress renews the timeout, up to 8 times its length** | One node that is slow but advances now delays one checkpoint by up to 160 s, where it was 20 s. |

**Limits.** Progress is counted in objects of up to 32 MiB, so an upload below 1.6 MiB/s can look stalled. The timeout then doubles, as before.
A group's job is still one stream, which sent about 20 MB/s in the first run. A new leader still begins a new attempt, and uploads the backlog again.
`status` shows a job's last failure until the job has finished, even while another node advances it.
An upload to S3 is repeated if its response takes 5 s after the last byte, whatever its size. A first mock delayed each response by 6.4 s, and so received every large object twice.
A longer timeout would slow the recovery from a lost request, and no real service was seen to need it.

**Wrong guesses.** The history's upload does not look up deferred winners. A failed job does not restart the attempt: the members of the returned zone refused their jobs, which then moved on.

**Tests.** `TestBacklogIsUploadedOnceToASlowArchive` and the four tests after it in `sequencer/sequencing`, `TestLongHistoryIsUploadedInConcurrentStreams`,
`TestCheckpointsAdvanceDuringAndAfterTheLossOfAZone` in the simulator, and `TestJobRunnerReportsProgressAndCancelsTheJobsOfACommittedAttempt`.

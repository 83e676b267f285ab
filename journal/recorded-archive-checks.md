# Recorded checks of the archive

A tester, which is a model and wrote none of the archive, recorded clients' requests through checkpoints, trimming, `gc`, a retention, `redact` and restores from S3.
It found three defects, all in the repair of a damaged archive, and fixed them. Nobody else has reviewed those fixes. No read returned other data, and no position or sequence was reused.

## Method

The clusters were `cutlog dev` processes on five shared cores, with SeaweedFS on loopback. Most had a budget of 64 MiB for each node and a checkpoint every second.
A TCP proxy paused, reset or slowed S3 for one cluster at a time. The clients were Python scripts over HTTP, which are not in the repository.

Three to eight writers edited 150 files, with deltas, deletions, stale bases and new epochs. The model was built from what they sent and the positions in their receipts,
and computed each outcome, winner and tree itself. Readers requested files, puts, listings, tar archives, diffs, history and receipts at random positions, and near each boundary of a removal.
An error of a removal counted as right only if a command that covers it had begun, and content only if no such command had returned.

| Promise | Check | Result |
| --- | --- | --- |
| No acknowledged save is lost; no position or sequence is reused | every receipt, resend and open, while nodes of each role were killed, paused and emptied | held |
| Trimmed positions read as before; expired, redacted and absent differ; tagged trees stay | every read against the model | held |
| No position expires before it is as old as the retention | 8 s under faults, with a tolerance of 1.5 s for late receipts | held |
| The loss of every machine loses at most 60 s | all processes killed under load | 10.9 s in one run with the default interval |
| An outage of the archive delays only trimming and old reads, until the disks are full | S3 paused until saves got `overloaded`, with restarts in that state | held; saves resumed 4 s after S3 |
| `redact` and `gc --now` leave no copy | raw bytes, whole copies and deltas' literals of every file and S3 object; raw bytes of every version in a versioned bucket; a file of 40 MiB | found before, never after |
| Later versions read, and an export omits the redacted ones | the model, and `git log -p` | held |
| A restore gives its point, also an earlier one, after an interruption, or by reference | the model and each agent's next sequence; the source unreachable, collected and redacted during the copy | held |
| Older directories do not reuse positions or write to the archive | copies, with and without `confirm-move`, with S3 up and down | refused, and the keys were unchanged |
| Epochs and next sequences never expire | 600 agents idle during a benchmark of 150,000 others, then emptied nodes, `gc` and a restore | held |
| Damage is found, and repaired or reported with a remedy that works | objects deleted, truncated and corrupted; `backup --verify`, then a restore of its point | three defects |

The record has about 670,000 requests and 157,000 positions, and the benchmark added 384,000 positions.
The faults were 132 kills, 70 pauses, 79 emptied directories, 20 outages of S3 through the proxy, one pause of the server, and 730 lost or corrupt objects.

## Defects

| Defect | Cause | Fix |
| --- | --- | --- |
| `backup --verify` succeeded, and the restore of its point failed on a checksum. | A corrupt catalog page hid its files from the pass. The rebuild then continued a checkpoint whose files nobody had read. | The scrub waits for the rebuild, and makes another pass. A lost page hides no file of another point. |
| After the archive was emptied, checkpoints failed until the disks were full. `status` named no remedy, and `backup --rebuild` was to act only in the next cycle. | It was emptied during an attempt, which repeats its step without end. Only a new cycle reads the identity and the marker. | A check that misses the claim ends the attempt. |
| `gc` and all checkpoints waited on a corrupt table, for up to a day. | A failing step started a pass at most once an hour, and a suppressed start was forgotten. | The limit is gone. Passes run all day anyway, and are unpaced only while checkpoints fail. |

Each has a test that failed before the fix. Listing the base's files in the first pass would not have fixed the first, because the pass itself can change the base.
Deferring the suppressed pass would have left a stall of an hour.

## Wrong guesses

The first checker reported 103 reads of a put below the oldest position. All that it printed were versions in a tagged tree, which stay readable. With that rule, later runs reported none.
Two `history_mismatch` responses came from a client of the test that had dropped its header.

## Minor findings, not fixed

- `cluster restore-copies` prints a restore command whose URL is not quoted, so a shell splits it at `&region=`.
- If the disks fill within 30 s of a paused archive, `status` lists the full disks, but no problem of the archive.
- While the source of a restore by reference is unreachable, a job's error can name a listing of the new archive instead.
- A read that needs a lost or corrupt object waits for its whole timeout, and fails with `unavailable`.
- `checkout` of a redacted version ends with `undecodable_content`, and `gc --before 0` plans to keep "position 0".

## Not tried

Several hosts, TLS, real S3, object locks, power loss, partitions between nodes, a rollback that keeps the inodes, tombstones after `accept-data-loss`,
an upgraded cluster, mounts and checkouts during a removal, and the default lifetimes of restore points.

# Restore points and delayed deletion

## Problem

The archive had one restore point, and deleted what a checkpoint replaced within seconds. A mistaken `gc` therefore destroyed the backup too.
On that code, `TestBackupSurvivesAMistakenCollectionAndTheCluster` could restore only position 5, after the collection, and not the backup at position 3.

## Where the points are listed

| Option | Result |
| --- | --- |
| One record for each point, beside the markers | A deposed leader can plan a deletion before its successor writes a point, and run it afterwards. |
| A file that the checkpoint names | The loss of that one object loses every point. |
| **In the prepared checkpoint's Raft row, and in its marker** | Each list is its predecessor's, less some points, plus the checkpoint itself. So a plan from any earlier marker stays safe, and a restore needs only the archive. |

A point takes about 130 bytes. Backups are limited to the newest 100, because a script may run one for each build.

## The grace period

| Option | Result |
| --- | --- |
| An object's modification time | It dates the upload, not the end of the last reference, and it is another machine's clock. |
| A timer in the leader | Nothing is ever deleted if the leader changes every hour, as `cutlog dev` does on a laptop. |
| The wall time of checkpoints | One leader whose clock is a day ahead drops every point and deletes their objects. |
| **A clock in the checkpoint, advanced by monotonic time** | It runs only while a leader does. One step is at most an hour, so an outage of the archive expires at most one point. |

A step counts from the previous *marker*, not from the previous attempt: a checkpoint can stay prepared through an outage, and its predecessor is the backup until then.

Deleting exactly an hour after each checkpoint would need 180 catalogs, or a comparison every 20 s. Deleting up to the last hourly point that is an hour old needs neither.
It lists the archive once an hour, and keeps garbage for one to two hours. `TestCheckpointsWithinAnHourListNoOldObjects` holds that.

## Restore by reference

A copy takes time in proportion to the history. The earlier design refused pins, because a forgotten one keeps what `gc` must remove. A purge now waits, and names the pin.

| Option | Result |
| --- | --- |
| Always by reference | A rehearsal that is stopped leaves a pin in the production archive, and a small restore needs its source after the command. |
| Decide by the checkpoint's size | That needs every page of the catalog, and the speed of the network. |
| **Copy for 20 s, then pin** | Small restores behave as before, and the copied part is kept. |

One bucket wrapper reads and lists the source's packs, so no reader of the archive changed.

`scripts/bench-restore.sh` on 4 cores of a shared machine, one run: 2 million files of 200 bytes and 82,481 positions, with both archives in directories.
The checkpoint had 987 MB. The first save came after 6.0 s with the whole copy, and after 4.8 s by reference. Killing every node at 2,000 saves/s lost the last 19 s.
Longer histories and a source over a network were not measured.

## Surprises

- With one sequencer and an archive, a new cluster took 10 s to start. Empty slots wait for a heartbeat's acknowledgement to learn that there is no checkpoint, and any other message resets the count that asks for one.
- The mutant of a purge that returns early first seemed caught, by a timeout. The cause was the simulator's model: each of eight groups collected with a chance of 0.4, and all had to in one attempt.

## The resulting rules

Only the time for which the cluster runs counts. An object is deleted one to two hours after the last point that names it is gone.
`gc` and a retention leave the restore points whole. `gc --now` and `redact` replace those that have the content by one new point.

If the copy into the new archive takes more than 20 s (`--restore-copy-timeout`), the cluster starts, and copies the rest while it serves.
**Keep the old archive until `cutlog backup` succeeds in the new cluster.** Until then every node needs access to it, and none trims.
If you abandon such a restore, delete its object under `pins/` in the old archive. A read-only source, or a `file://` one on several hosts, is copied whole before the start.

# Snapshots that start without `restore-copies`

## Problem

An independent tester (a model) copied the ext4 image of a paused cluster, so inodes and birth times stayed.

- **Rollback.** The image replaced the cluster's disk. It was from after the last marker, so position 2 went to another change under the same history ID.
- **Copy.** The image started beside the original, and wrote the next marker. The original then stopped, and a restore had the copy's save.

Both remain open. No fix was built: this entry records what a fix would need.

## The evidence that a starting cluster has

The image is byte for byte what a power loss at the moment of the snapshot leaves, and after a power loss the cluster must serve under its ID. So only the archive could tell the cases apart.
We compared the content and the modification time of every object:

| Between | Objects | Changed |
| --- | --- | --- |
| the snapshot, and a later confirmed save | 12 | 0 |
| two moments 25 s apart, while an idle original ran | 18 | 0 |

No disk and no object holds the fact that the history went on, or that the original runs. A fix must first create that fact.

## Options

| Option | Why not |
| --- | --- |
| Write an object before each cut is published | It is the only exact rule for the rollback, because a snapshot can precede any save. Every save would wait for S3, and an outage of the archive would stop all saves. A cluster without an archive gains nothing. |
| Write an object at each start | It exposes a snapshot of a stopped cluster, which the first save's checkpoint does already. A snapshot of a running one has that object's number. |
| Draw a new history ID after each unclean stop of all voters | Exact, but each power loss would fail every client and checkout with `history_mismatch`. |
| The leader renews a lease object, and a starting cluster waits until it stops changing | It would refuse the copy, unless the original is paused or cut off from the archive. Every start after a full stop would wait for the lease, and an idle cluster would write for ever. This is the option left to try. |
| Lock a file in the archive | Only for `file://`. |

The [checkpoint at a clean stop](bugs/stop-left-saves-outside-the-archive.md) narrows the rollback: if the cluster was stopped cleanly before its disks were rolled back, its last saves now have a marker.

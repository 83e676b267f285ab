# Trimming the logs

Written and measured in d47d5f4, which was never released, and [ported](archive-port.md) to cluster version 5. It still holds, except that a node now trims by [its own budget](disk-budgets.md) instead of the disk's free space.

## Problem

A log server never deleted a record, and its protocol relied on that: a missing record was damage, and the last record's hash proved all earlier ones.
The options below were compared by reasoning. None was benchmarked.

## Options

| Question | Rejected | Chosen |
| --- | --- | --- |
| How a server learns floors | A trigger from the heartbeat's checkpoint number needs wiring in the node and the simulator. | One more query in the existing poll. A sequencer responds only if it has later floors. |
| Whether a file is covered | A scan before each deletion reads every byte again, and cannot name a damaged record. | An index row with each segment's sequences in the file. Files of earlier releases are scanned. |
| Order of a deletion | Index rows first needs a Pebble flush, so a full disk could not trim. | Floors, file, rows. A start accepts a missing file whose row the floors cover. |
| A collection, in a file with uncovered records | Waiting for a later checkpoint has no bound while a segment cannot be recovered. Holes look like damage or a torn tail. Copying to the newest file could overtake a concurrent replacement. | Rewrite the file under its own number. |
| Covered records that are still held | Responding *trimmed* for all is simplest, but a resolver that is 30 s behind would then need the archive. | Serve them after following their links. |
| Time until a disk is full | First sample minus last follows the phase of trimming. | The peaks of the window's halves. It is 0 while checkpoints arrive and a third of the disk is free. |
| Refusing saves for another role's disk | A flag to every log server is a new message. | The leader closes the segments and opens none, only while checkpoints are stalled. |

## Traps

- A replica with a broken writer's records that skips to the floor holds the right last record above wrong ones. The anchor check would then serve wrong headers. Hence the walk along the links.
- A slow replica can receive a covered record after its purge. The appender drops it.
- When the newest file is deleted, its number must not be reused while the index has its rows.
- A file of 128 MiB never finishes on a disk of 64 MiB, so files are at most 1/32 of the disk.
- The repair tests on real processes failed at first: the default archive had covered the damaged record, so it read as trimmed. They now run without an archive, as they did when they were written.

## Limits

Storing new floors needs a few free blocks. If another program takes the whole reserve, only files below the stored floors can be deleted.

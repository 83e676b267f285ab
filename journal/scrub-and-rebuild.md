# The scrub, and the repair of a lost object

## Problem

Nothing read an archived object again. These process tests in `test/backups` failed on that code, without their new flags:

| Test | Failure |
| --- | --- |
| `TestBackupRebuildsEachDeletedObject` | Every `backup` succeeded, and the restore did not start. |
| `TestBackupFailsUntilAnObjectWithoutACopyIsPutBack` | `backup` printed its position. |
| `TestVerifyFindsAndRepairsCorruptObjects` | A corrupt marker stopped checkpoints for ever. |
| `TestEmptiedArchiveIsRebuiltOnlyByACommand` | The status named no way forward. |
| `TestDisksBehindTheArchiveNameTheRestoreThatWorks` | `cutlog dev` waited for ever. |

## Repair

| Option | Result |
| --- | --- |
| Upload the same bytes again | A pack depends on who wrote it: content from a cache and from a log is encoded differently. |
| Replace the lost entries | Each of a dozen kinds needs its own code, and a lost page of the catalog hides which entries to replace. |
| **Continue an earlier, intact checkpoint** | The jobs already upload everything after any checkpoint. One mechanism repairs tables, history, state, pages and an emptied archive. |

The grace period makes this cheap: the checkpoint before a recent loss is still whole. It costs more for an old object, since everything after it is uploaded again,
and it cannot recompute a lost snapshot from archived layers once the nodes have trimmed. A rebuilt checkpoint names objects that its predecessor does not, so it must be a restore point itself.

The first version let points expire during a loss that nobody could repair, so after a day none could be restored. The newest intact one now stays, and a purge waits.

## Trimming

| Option | Result |
| --- | --- |
| Hold for as long as anything is lost | One object from last month, which no node has, fills every disk overnight. |
| Hold only the lost positions | A log server knows segments, not positions. |
| **Hold until the rebuild, or until every candidate has answered that it has trimmed** | A stopped node keeps the hold, because it may have the copy. |

The hold names a checkpoint and ends with a later one, so no message releases it, and a lagging sequencer cannot either.

## Finding a loss

A listing finds missing and short objects for one request per 1,000, so `backup` always lists. Corruption needs a read, which is paced over a day.
A pass can outlast the points that it began with, so its failures are only suspects, and a check against the current marker decides. Checks and deletions never overlap.

## Limits

- A check reads every page of the catalog in turn. At 30 nights that is about 25,000 requests, which each `backup` waits for; with damage, as many for each point.
- At 16 MiB/s a pass covers 1.4 TB a day.
- A loss that no node can repair also prevents the repair of later ones, and stops compaction, `gc` and `redact` until the object is back.

## Found by the simulator

Seed 665 corrupted a checkpoint that had its marker but was not committed. `backup --verify` read only the committed one, and succeeded. A requested pass now starts when no checkpoint is prepared.

The first process test of the hold passed without it, because an indexer's cache still had the content. It now requires that the log files stay.

# An edit across a sync undid it

It was a known issue. An independent tester (a model) found [the same in mounts](mount-edit-during-sync-undid-a-change.md).

**Symptom.** In a plain checkout, `sed -i` read a file, a sync replaced it, and `sed` renamed its output over it. `save` removed the other agent's line, and exited with 0.

**Cause.** The file's base had advanced, and a checkout sees no reads.

**Options.**

| Evidence | Misses |
| --- | --- |
| The file was created before the sync ended. | A write in place, and any second edit before the save. |
| The file has the former lines in place of a synced hunk. | Two appends to one file, which look like an edit of the synced line. |

**Fix.** A sync records each base that it replaces or deletes. A save or a later merge makes the conflict `stale_edit` if the file has no hunk and no new line of the synced change, and either kind of evidence holds.
A deleted file that returns needs the first kind, or half of its former content. `revert --no-commit` is exempt.

Timestamps are coarse, and a racing `sed` is born in the same tick as the sync's commit. So that tick counts as before, and the sync does not return until the clock has advanced.

In 50 rounds of a slow `sed -i` that appends during a sync, followed by `save --rebase`, 11 lines were lost before the fix and none after. Refused saves rose from 6 to 23.

**Rejected.** Resetting the base and merging, as a mount does. A mount knows that the old file was read. Here a deliberate undo looks the same, and the merge would silently reverse it.

**Cost.** Undoing a whole synced change by hand needs `save --resolved`, as does moving an older file over it. The first save of a synced and edited file reads two versions, except in `save --rebase` after its own merge.
An entry has about 120 bytes, and every commit sums them all, so a sync drops those of unedited files after an hour. The checkout's format is now 5.

**What remains.** A program writes after the sync, in place or to a file that it creates then, and replaces exactly the lines that the sync changed. One that read after the sync makes the same system calls to write the same bytes. Only a mount sees the difference (`TestKnownIssueLateWriteOverTheSyncedLinesIsSaved`).

**Tests.** `TestEditAcrossASyncIsAConflict`, `TestEditAfterASyncIsNoConflict`, `TestTraceChange`.

# `--restore-position` did not select the backup at that position

**Found by** an independent tester (a model) of the archive.

**Symptom.** After a backup at N, a tag was deleted, which caused another checkpoint at N. The restore of N lacked the tag. If that later
checkpoint had lost an object, the restore failed, and nothing could select the intact backup.

**Cause.** A position does not identify a checkpoint. The restore took the newest at the position, and hosts compared only positions.

**Fix.** The restore tries all points of the position: backups first, then the least collected, then the newest. It warns when it skips
an incomplete one. No order can select both of two backups at one position, so `--restore-checkpoint` takes the number that
`backup --list --json` now prints. A host accepts another host's choice only if it is its own first choice, or if it finds every preferred
point incomplete.

**Trap.** The copier remembered copied packs, which is right only while it moves to later checkpoints. An earlier one can name more objects
of the same pack, so that record is cleared.

**Cost.** After a skipped point, each later host reads that point until its lost object.

**Test.** `TestEachRestorePointOfAPositionCanBeSelected`.

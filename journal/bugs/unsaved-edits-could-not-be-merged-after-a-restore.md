# Unsaved edits could not be merged after a restore

**Found by** an independent tester (a model) who followed the manual.

**Symptom.** An old checkout refused `sync` and `changes --patch`, and an old mount did not start. The manual said to copy the files to a new checkout, which undid another agent's line.

**Cause.** Every command compared only the history ID.

**Fix.** `sync --adopt-history` and `mount --adopt-history` verify the history hash and each base against the restored cluster, as the migration from format version 1 does, and then take its ID. `changes --patch` works on any history, for each file whose base has the same version and hash there. Each refusal names the command that works.

**Rejected.** Adopting by default: a restored copy may run beside the original, and saves would silently go to it. Adopting after a loss: the sync would overwrite what may be the last copy of a lost change.

**Cost.** A file whose base the restore lost is merged by hand.

**Test.** `TestUnsavedEditsAreMergedAfterARestore`, `TestUnsavedEditsOfAMountSurviveARestore`.

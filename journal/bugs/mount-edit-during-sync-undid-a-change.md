# An edit during a mount's sync undid another agent's change

**Found by** an independent tester (a model) of mounts.

**Symptom.** `sed -i`, started during `sync`, removed the line that the sync brought, in 48 of 100 tries. Every command exited with 0. `make` built from the old source, and then called its output up to date.

**Cause.** Opens were served from the old tree during the whole command, and the writes that followed were delayed until after it. Between the release and the notifications, a replaced file still opened with its old content.

**Fix.** A sync changes the tree in one short step, for which opens wait too. An open of a replaced node fails with `ESTALE`, so the kernel looks it up again. A write that derives from the old content gets the old base. See [the design](../mount-steps.md).

**Cost.** Opens and lookups wait for the local part of a sync. A save after such a write loses once.

**Test.** `TestNoAppliedLineDisappears`, `TestWriteThatBeganBeforeASyncIsMerged`, `TestReadsAndChangesWaitForAStepUnlessKilled`, `TestAgentsRenameAnIdentifier`.

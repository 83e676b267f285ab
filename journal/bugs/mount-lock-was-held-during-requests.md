# A mount's lock blocked programs during an outage, and deadlocked

**Found by** independent testers (models) of services and of reports, and a reviewer (a model).

**Symptom.** While a `save` waited for the cluster, one `touch` blocked `ls` and survived SIGKILL. A first edit during an outage blocked every creation and rename. Two syncs and a `touch` deadlocked for 10 minutes.

**Cause.** Commands and claims held the namespace lock during their requests. A command ended with an `fsync`, which holds the lock file's inode lock while the notifications wait for a directory's lock.

**Fix.** Commands exclude each other with a lock of their own, and take the namespace lock only for local work, through an ioctl. A claim downloads without it. A waiting request checks for a fatal signal every 100 ms.
The kernel's interrupts cannot serve for that, because Go's preemption signal sends one too.

**Cost.** Each step opens the state again, in the command and in the mount. See [the design](../mount-steps.md). A rename that waits for the cluster still holds the kernel's lock of its own directories.

**Test.** `TestProgramsWorkWhileACommandWaitsForTheCluster`, `TestProgramsWorkWhileAClaimWaitsForTheCluster`, `TestReadsAndChangesWaitForAStepUnlessKilled`. `TestNoAppliedLineDisappears` runs two commands at once.

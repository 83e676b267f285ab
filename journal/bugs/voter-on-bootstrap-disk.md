# A voter on its bootstrap disk blocked the cluster, and the advice was harmful

**Found by** the simulator, which then omitted the fault. An independent tester (a model) repeated it on real processes.

**Symptom.** One voter had the history ID, one was back on the disk that `cluster bootstrap` wrote, and the third had missed the first entries. No cluster formed,
and the status advised emptying the only disk with the data.

**Cause.** Nothing distinguished the bootstrap from which the history began from a later one that was meant to discard it.

**Fix.** Each bootstrap writes a random ID. The first leader collects those of the voters at its start gate, and commits them with the history ID.
A voter that finds its own among them joins that history. If no cluster forms, the status first says how to keep the history.

**Cost.** 27 bytes in the view for each initial voter. Directories that an earlier release bootstrapped have no ID, and get only the advice.

**Tests.** `TestVoterTellsItsOwnBootstrapDiskFromALaterBootstrap`. The simulator restores bootstrap disks without any condition again, and `restoreBootstrapDisk` aims at the first election.

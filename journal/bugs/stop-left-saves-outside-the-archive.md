# A clean stop left the last saves outside the archive

**Found by** an independent tester (a model) of users' reports.

**Symptom.** `cutlog dev` got SIGTERM, printed nothing and exited 0. Its disk was discarded, as a container's is. The restore had 1 of 6 files.

**Cause.** A stop was not among the triggers of a checkpoint.

**Fix.** Before `dev` or `serve` stops its nodes, it asks the leader for a checkpoint of the head and the tags. It warns if it cannot confirm one.
A host does not know whether the whole cluster is stopping, so every host does this.

When three hosts stopped at once, the first two to see the checkpoint took the leader away, and the third waited 5 s and warned. So `serve` now waits three polls longer.

**Incomplete at first.** A second tester (a model) killed both indexers, got a save acknowledged, and stopped the cluster. The save had no position, so the head was archived and nothing warned.
A first fix warned if the leader knew of a cause for stalled cuts. It missed a failure just before the stop, and could warn when nothing was missing.
[A wait for the log servers' tails](stop-omitted-saves-without-position.md) replaced it.

**Rejected.** Requesting a backup needs no new call, but only 100 backups are kept, so restarts would displace confirmed ones.
A checkpoint in the leader's own shutdown comes too late, because the indexers stop at the same time.

**Cost.** One call in an unchanged cluster, and otherwise one checkpoint, during which the nodes still serve. The wait ends after 5 s, after 1 s without a leader,
and at once while checkpoints fail. The last hosts of a cluster that is stopped in turn have no leader, so they warn even if the archive is complete.

**Limits.** Saves that are applied after the signal may miss the checkpoint, without a warning.
[A later fix](stop-omitted-saves-without-position.md) covers every save that was acknowledged before it. `serve --node` requests none.

**Tests.** `TestFlushArchivesTheHeadAndIsNoBackup`, `TestStopArchivesTheLastSavesOrWarns`.

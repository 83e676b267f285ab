# A backlog above the indexers' disks stopped the cluster for good

**Found by** an independent tester (a model) of capacity.

**Symptom.** Both indexers were paused for 40 s while four shards acknowledged saves. They filled their budgets while catching up, and from then on no save got an outcome, also after a restart. Plain overload did the same.

**Cause.** An attempt was always at the last cut. The indexers could not reach it without trimming, and could not trim without that checkpoint.
Back pressure cannot prevent this, because saves and cuts continue by design while a group is down.

**Fix.** If the position that the uploaders have reached stays below the attempt's for 2 s, the leader replaces the attempt with a partial one, at the last cut at or before that position.

- The leader reads that cut's trim positions from the stored cuts in the background, and a new Raft command carries them. A scan inside `Apply` would stop the sequencers after a long outage.
- The archived state is rewound: counters, the logs' last sequences, ages, redactions, and tags. A tag that has moved past the cut gets its value from the previous checkpoint.
  Logs that were evicted since then are stored as resident ones, because an eviction's row includes later cuts.
- A partial checkpoint is no backup, rewrites no tables, and leaves both generations of the retention and the archive's lag as they were.
- An indexer reports the position of its slots. Its health had only that of the live stream, which is at the head while every slot is behind.
- A slot job no longer needs current slots. It compares the heads of those that are behind with the history.

**Wrong guesses.**

- The first design kept the previous checkpoint's trim positions. A restore from copies would then take archived records for missing, and could end the history before the committed checkpoint.
- A trigger on `DiskNearlyFull` would miss a node whose failed flush deletes its partial table, and so stays above the reserve. A stalled position needs no model of the disk.
- With partial checkpoints the simulator passed, and the real cluster still stopped. The resolver's eviction first writes a snapshot, which waited for the history to be flushed, which waited for the eviction.
  A snapshot now fails when the disk is full, and both steps count the history that waits in memory. The simulator's stores are models, so it cannot show this.
- Recovery then advanced, but by only 3,000 positions in one round. The embedded resolver took the space that each eviction freed, and eight concurrent flushes of the slots failed together in the rest.
  The resolver now writes nothing while the slots lack space, and they then flush one table at a time.

**Result.** With budgets of 192 MiB and 90,000 changes of 50 files, four checkpoints ended the backlog, about 80 s after the load, on four shared cores. The first upload of 2.4 million files took 27 s of that.
The tester's script expects a clean status within 75 s on eight idle cores, so the copy that was run waits for 180 s.

**What remains.** No partial checkpoint helps if one cut alone exceeds an indexer's disk and memory, or if `gc` has expired the position that the uploaders have reached.

**Cost.** Raft command 47. The uploads of a replaced attempt are deleted and repeated.

**Tests.** `TestPartialAttemptCoversWhatAnAttemptAtItsCutWould`, `TestRewoundStateNamesNoLaterPosition`, `TestPartialCheckpointIsNoBackupAndCompletesNoCollection`, `TestSnapshotDoesNotWaitForAFullDisk`.

In the simulator, `TestBacklogAboveTheDiskBudget` gives indexers and resolvers a budget of positions. `TestArchive` requires a checkpoint of the head during each single failure, and from an archive that refuses deletions.
Mutants restore the three old rules (the last cut, two resolvers, a deletion in the commit), and each is caught. The random seeds have no budget, because their cuts can be of any size.

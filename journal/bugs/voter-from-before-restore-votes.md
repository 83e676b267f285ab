# A voter on a disk from before a restore voted, and lost a published position

**Found by** an independent tester (a model) of restores.

**Symptom.** One host returned on a disk from between a backup and its restore. In a partition its sequencer was elected, and the cluster stopped.
With a disk of cluster version 3, it acknowledged entries that it did not store, and the next partition lost position 9.

**Cause.** Raft messages passed between a restored history and its source, so that the followers could apply the restore. But both logs continue the backup with the same terms and indexes, and Raft cannot tell them apart.
The gate compared commit points, which prove nothing if the term is unknown, or if the disk is older than commit points.

**Fix.** Two rules, neither of which compares logs:

- Raft and gate messages pass only between equal history IDs.
- A sequencer that takes a restored history's ID continues only if its log holds that restore. Otherwise it renames `raft/` and rejoins empty, by a snapshot.

The second rule loses nothing: the ID spreads only after its commit, so a majority has logged every entry up to it. It also replaces [the response as an empty voter](discarded-voter-blocks-start.md), and the operator's step.

| Rejected | Reason |
| --- | --- |
| A restore raises the Raft term | The old disk has committed entries at the same indexes, which Raft never overwrites. |
| History IDs in the gate's messages | The handshake has them. A voter that has passed its gate, or is overridden, would escape the check. |

**Cost.** A follower that lags at the moment of a restore also rejoins empty. `raft.discarded-*` takes space until the operator deletes it.

**Tests.** `TestVoterWithDiscardedCommitsRejoinsARunningCluster`, `TestVoterWithDiscardedCommitsStopsWhenItJoinsTheRestoredHistory`, `TestVoterWithoutAHistoryIDOrCommitPointStopsInARestoredHistory`,
`TestNoConsensusMessageSpansARestore`, and `injectRestores` in the simulator.

# Moving the sole voter's host changed the history ID

**Found by** an independent tester (a model) of restores.

**Symptom.** The host with the only sequencer and most nodes was stopped, copied to a new disk, and started. Every client and checkout got `history_mismatch`.

**Cause.** The leader counted the nodes on copies, and ignored that two log servers had kept running.

**Fix.** It is a move if the copied voters had stopped cleanly, and a quorum of each shard has run since an earlier leader confirmed it. Any run of the voters after that copy began a term, which those servers witness.
The leader waits for log servers that could still complete this proof, or for an override.

Trusting the running servers alone would be wrong. They learn of commits once in a heartbeat, so a copy of a running voter may lack positions that they have not seen. Such a copy still gets a new ID.

**Cost.** A restore from cleanly stopped voters waits while two log servers of every shard are absent.

**Tests.** `TestMoveOfTheSoleVotersHostKeepsTheHistoryID`, `TestVotersOnCopiesKeepTheHistoryIfAQuorumOfLogServersRanThroughout`, `TestVotersOnCopiesRestoreWithoutProofOfAMove`.

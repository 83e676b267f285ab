# A returning voter hid lost commits, or never caught up

**Found by** an independent tester (a model) of the write path.

**Symptom.** Two voters died just after an election, one lost its disk, and the third, which lagged, passed its gate by an override. The returning voter stayed at "catching up", and the status named no remedy.

A variant was worse. With the unflushed evidence of the other nodes gone, as after a power loss, positions 2 to 4 were published again for other changes.
The voter that held the first ones returned, and waited at its start gate. Nothing reported lost commits.

**Cause.** There were two.

1. A sequencer's witness record followed only the leader's verdicts, so it lagged the Raft state on the same disk. The gate refused that state, but only heartbeats are evidence.
2. In the tester's case the only lost entry that the voter knew as committed was the empty first one of a term. A commit point counts commands, so the gate passed. Raft never replaces a committed entry.

**Fix.** For the first, a starting sequencer moves its witness record to the state that it has loaded, if that state has the same history ID and includes the record.
It then reports what a record without lag would, so a cluster that has lost nothing cannot stop.

For the second, the voter notices a leader's message that contradicts its last applied entry. If a current voter said at the gate that it has all of this voter's commands, it renames its state and rejoins empty.
A voter that has applied commands since its gate still needs a restart, which the status says; only `override-gate` leads there, so an operator is present.

Rejected designs:

- The leader could take the point in a gate query as evidence. That query names no history, and one that is queued during a restore would stop the restored cluster.
- The diverged voter could discard its Raft state without that response, but it may hold the only copy of published cuts. We first rejected every discard because of the entries after its commit index.
  That was wrong: with a commit index one lower, Raft overwrites those same entries.

**Limit.** A voter stores a commit index with its next record, so its last commit before a crash may be no evidence. A voter that was only cut off reports the commits after its last verdict once it restarts.

**Cost.** None in normal operation. A loss that only a voter's Raft state shows now stops the cluster.

**Tests.** `TestRaftStateOfAReturningVoterIsEvidenceOfLostCommits`, `TestLoadedCommitsOnlyExtendTheWitnessRecord`, 
`TestDivergedVoterThatLostNoCommandRejoinsEmpty`, and the simulator's mutant "a starting sequencer reports only its witness file".

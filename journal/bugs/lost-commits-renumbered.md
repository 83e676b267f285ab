# Sequencers that lost commits gave published positions to other changes

**Found by** an independent tester (a model), from three documented limits.

**Symptom.** Position 7 became another change, `applied` became `conflict`, and the status was clean. The triggers were a sole voter with an old disk or a flipped bit in its last frame,
`override-gate` on a lagging voter, and two removed voters on old disks in a partition.

**Cause.** Only voters checked a voter's log. Resolvers, indexers and log servers had seen the lost commits, and nobody asked them.

**Fix.** Every node is a *witness*.

- A leader's first command holds a random term ID. That ID and the number of commands name a prefix of the log. A Raft term and index cannot: a restored group counts to the same values again.
- Each node stores the newest such point that it has seen, reports it in its heartbeats, and drops cuts from a sequencer that does not continue it.
- A new leader serves nothing until it has checked the reports. After a restart of the voters it waits up to 1.5 s for the members that have not reported.
- If a report is not a prefix of its state, then or later, it commits that finding. Every node refuses clients until the operator returns a current disk, or declares [a restore](restore-reuses-positions.md).
- A voter that returns with the lost commits is kept at its start gate, so they are not overwritten.

Rejected designs: a finding in memory ends when the witness is emptied. One in the view would outrank the views on the disk that repairs the loss. Positions alone miss lost segments, epochs and tags,
and prove nothing once the new log is longer.

Repeating the test of the returned disk showed one more stall. The stopped group and the repaired one had elected different leaders in the same term, and the resolvers kept to the first.
They now follow any leader while theirs is silent (`TestAnotherLeaderOfTheSameTermIsFoundAfterARollback`).

**What cannot be prevented.** Suppose that a majority of some past voters return on block-level snapshots, and reach only nodes that saw nothing later. Every byte that this side reads and receives
is the same as after a plain restart, in which it must serve. So no rule stops it before a witness is reachable. It stops then. Copied *files* differ from a restart, and such voters wait for every member.
Likewise a commit is lost unnoticed if the voters lose it and a power loss takes it from every witness, whose records are not flushed.

**Cost.** One Raft entry and one row for each election, one row update for each command, up to 22 bytes in each `Cuts`, and under load one response from the leader to each heartbeat. A resolver rewrites 256 bytes
up to 50 times a second. A loss that used to pass now stops the cluster.

**Tests.** `TestSoleVoterOnAnOldDisk…`, `TestSoleVoterWithAFlippedBit…`, `TestOverrideOnALaggingVoter…`, `TestVotersOnCopiesWaitForEveryMember`, `TestWitnessThatReturnsLateStopsTheLeaderForGood`,
and `injectCommitLoss` and `injectFormerVoters` in the simulator.

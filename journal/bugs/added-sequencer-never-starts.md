# After `node add --role sequencer`, no added node started

**Found by** an independent tester (a model) of operations.

**Symptom.** With one of three voters dead, or with a sole voter, no added node got a view. After a restart, `status` and `override-gate` timed out too.

**Cause.** A node takes its first view from a majority of that view's voters, and the added sequencer counted among them before it had ever run.
The simulator gave each added node the newest view, so it could not see this.

**Fix.** The view lists the voters that Raft has not promoted, and no majority counts them.

With only that, a restart with the dead voter would leave the added one at its start gate, unless the operator overrides that too, and four voters need it for a quorum.
So an override now reaches the other waiting voters through the gate's responses, until there is a leader.

**Cost.** View format 4, and one more view for each promotion.

**Tests.** `TestSoleVoterGetsASecond`, `TestVoterIsAddedWhileAnotherIsDead`, `TestOverrideReachesTheWaitingVotersAndEndsWithTheElection`, and `injectVoterAddition` in the simulator.

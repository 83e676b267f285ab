# A repeated `override-gate` prevented progress

**Found by** an independent tester (a model) of the operator's procedures: `TestAddedVoterAcceptsNoMessageOfARehearsedCopy` hung.

**Symptom.** While a loop ran the command every 50 ms, the sequencer stayed at the start gate. It passed once the calls ended.

**Cause.** Each call restarted the gate's attempt, whose two rounds each wait 120 ms for stragglers. On a node that had passed but was below its floor, each call also began a new fence, which voids an election.

**Fix.** The command restarts only an attempt that is in progress and lacks the override. A node that has passed keeps the override for its next attempt, and drops it when it hears a leader.

**Cost.** On a node that has passed, the override applies when the node repeats the gate by itself: after 1.3 s without a leader, and up to 10.4 s after earlier repetitions.

**Tests.** `TestRepeatedOverrideDoesNotPreventProgress`, `TestOverrideEndsWhenALeaderIsHeard`.

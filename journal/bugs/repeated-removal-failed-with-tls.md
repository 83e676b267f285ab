# With TLS, `node remove` of a removed node exited 1

**Found by** an independent tester (a model) of the operator's procedures.

**Symptom.** `not_found: aggregator-1 is already removed`, also for the command that an operator repeats to wait for a drain. Without TLS it exited 0.

**Cause.** The command told a removed node from an unknown name by `GetCommittedView`, which needs a node's rights. The only test ran without tokens.

**Fix.** It asks the sequencer that refused for its view with `GetView`. A removal is permanent, so the read need not be linearizable. No other command uses a call that needs a node's rights.

**Cost.** None.

**Test.** `TestAdminTokenRepeatsTheRemovalOfANode`.

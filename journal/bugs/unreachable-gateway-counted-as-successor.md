# An unreachable gateway counted as a successor

**Found by** an independent tester (a model) of operations.

**Symptom.** The last reachable gateway was removed while a firewall blocked the new one.

**Cause.** Its heartbeats passed, and it got the view by its own polls.

**Fix.** A successor must have received a message from the leader in its current boot.

**Cost.** The removal can take a second longer after the successor starts.

**Tests.** `TestGatewayThatReceivesNothingIsNoSuccessor`.

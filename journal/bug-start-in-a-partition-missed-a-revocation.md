# A node that started in a partition accepted a revoked token

**Found by** an independent tester (a model) of the operator's procedures.

**Symptom.** Two hosts were cut off from the sequencers, and one of them was stopped. `token revoke` reached the running one, and exited 0. The other then started, and served files to that token.

**Cause.** A starting node trusts the view of any node that has confirmed its own. The running node had the revocation only beside its view, from the command's direct delivery.

**Fix.** A node confirms nobody while it refuses a token that its view does not revoke.

**Rejected.** Passing the further IDs on. It would keep the starting node available, but needs a second list in the response, and a second path to the record.

**Cost.** Such a starting node takes no token until it reaches the leader.

**Test.** `TestNodeThatMissedARevocationInItsViewConfirmsNoStartingNode`. Its first version blocked only the zone's own dials, and passed without the fix.

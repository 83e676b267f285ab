# A node that started in a partition accepted a revoked token

**Found by** an independent tester (a model) of the operator's procedures.

**Symptom.** Two hosts were cut off from the sequencers, and one of them was stopped. `token revoke` reached the running one, and exited 0. The other then started, and served files to that token.

**Cause.** A starting node trusts the view of any node that has confirmed its own. The running node had the revocation only beside its view, from the command's direct delivery.

**Fix.** A node confirms nobody while it refuses a token that its view does not revoke.

**Rejected.** Passing the further IDs on. It would keep the starting node available, but needs a second list in the response, and a second path to the record.

**Two further finds**, by a tester (a model) of that fix:

- A node that started while the command ran was confirmed by one that had yet to get the delivery. The command now repeats its request to stopped and starting nodes after all others, until a round finds no further one running.
- Beyond 10,000 revocations every node knows an ID that the view lacks, so none confirmed another. A full view is exempt.

**Cost.** Such a starting node takes no token until it reaches the leader. A starting node delays the command by 3 s more.

**Test.** `TestNodeThatMissedARevocationInItsViewConfirmsNoStartingNode`. `TestRevocationIsSentAgainToNodesThatMayHaveStarted` checks the rounds. The first test's first version blocked only the zone's own dials, and passed without the fix.

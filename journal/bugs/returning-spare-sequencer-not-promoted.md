# A spare sequencer that returned after a removal was not promoted

**Found by** an independent tester (a model) of backups, restores and upgrades.

**Symptom.** A dead voter was removed while the spare was down. Two voters and a ready spare remained, and `status` advised `node add`.

**Cause.** The leader looked for a successor only during a drain, and a dead voter's drain waits for none.

**Fix.** It also does so while a voter has been removed and two remain. A group that was created with two, and a sole voter, keep their size.

**Cost.** A spare that is added to such a group becomes a voter at once.

**Tests.** `TestSpareThatReturnsSucceedsARemovedVoter`.

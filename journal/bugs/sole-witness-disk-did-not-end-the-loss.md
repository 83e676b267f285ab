# The disk with the lost commits did not end the loss

**Found by** an independent tester (a model) of the write path.

**Symptom.** Only a voter that was down had seen the commits that an override lost. It returned, and the cluster stopped before it had published anything else.
The manual's first way, which continues from that voter's disk, ended in the same stop in 3 of 3 runs.

**Cause.** The override's leader commits `commandBeginTerm`, and the other nodes witness it. The returning voter's disk lacks that commit. A commit point does not say whether its commands published anything.

**Fix.** None in the product: it would need a protocol change. The [procedure](../../docs/restore-copies.md#lost-commits) now says to declare a restore after that stop, which keeps every position.

**Cost.** The history gets a new ID, so clients connect again, and checkouts are replaced.

**Tests.** `TestKnownIssueDiskOfTheSoleWitnessDoesNotEndTheLoss`.

# The loss of one of two resolvers stopped all checkpoints

**Found by** two independent testers (models), of repair and of capacity.

**Symptom.** The default cluster has two indexers, which are its two resolvers. With one dead, saves continued but no checkpoint committed, so a restore 100 s later had position 1 of 88.
With small disks all saves then stopped. `status` had listed no problem before the failure.

**Cause.** `handleHead` needed equal hashes from two resolvers, and counted those that were down. The simulator's observer required the same, so it asserted the bug.

**Fix.** One head suffices if no other resolver has named one, and either all others are down or 20 s have passed.
The deadline is needed because a resolver that runs may be full, lagging or isolated. Two different heads still stop the attempt, unless a third resolver decides.

A deadline alone would add 20 s to every checkpoint of a long failure, including those that a filling disk has brought forward. So the leader does not wait again for a resolver that has yet to reach the last unconfirmed head.

`status` lists the unconfirmed head until a second resolver has reached it. A line that ended only with the next confirmed checkpoint would have stayed for an hour in an idle cluster.

**Cost.** The history of a sole resolver that has diverged can be archived. The indexers that upload the slots still compare their hashes with it.

**Tests.** `TestCheckpointsContinueWithOneOfTwoResolvers`, `TestCheckpointWaitsWhileTwoResolversDiffer`, and `TestCheckpointsAdvanceAfterATimeoutForTheSecondResolver` in the simulator, with two mutants.

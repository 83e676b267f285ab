# A gateway's follow returned to a resolver that lagged

**Found by** CI: `TestFollowPrefersTheHistoryResolverUnlessItLags` failed once, and then in 5 of 400 runs.

**Cause.** One page in 16 comes from a random resolver. If that was the lagging history resolver, the client forgot that another had a backlog, and stayed until the next sample.
A quarter of the pages so came from it on average, and by chance more than the half that the test allows.

**Fix.** The client remembers the other resolver's head, and prefers that resolver up to it. The test is unchanged.

**Cost.** None.

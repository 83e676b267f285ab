# A Go follower on an isolated host ignores its timeout (open)

**Found by** an independent tester (a model) of recent fixes.

**Symptom.** On a host that is cut off while the others publish, `watch --to 2 --timeout 2s` prints neither position 2 nor an error.

**Cause.** `extendTimeoutWithoutLeader` restarts the timeout while a node lacks only the leader and some resolver.

**Why it is open.** From that host, a partition looks like an outage of those nodes, which [followers must outlast](bug-followers-ended-without-a-leader.md). Any bound would restore that bug, so no code was tried.

**Test.** `TestKnownIssueGoFollowerOnAnIsolatedHostIgnoresItsTimeout`.

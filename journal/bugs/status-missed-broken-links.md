# The status missed broken links

**Found by** independent testers (models) of operations, history and the write path.

**Symptom.** `status` exited 0 while two followers, two hosts or the members of a shard could not reach each other, or while no indexer reached a log server.

**Cause.** It knew only the links of the leader. Many other links are idle until a node fails.

**Fix.** Each node probes its dependencies and reports the silent ones in its heartbeat; sequencers report from the heartbeats that they miss. A probe has its own connection, because on the stream it would wait behind a backlog. The leader lists a link only if both ends have been healthy for 3 s, so a restart leaves no stale problem.

**Cost.** Up to five small requests a second from each node, and one connection for each dependency. A broken link is still unlisted for about 5 s, and longer in a large cluster.

**Tests.** `TestCleanStatusUnderEachLinkFaultToleratesOneMoreFailure`, `TestSingleBrokenLinksAreNamed`, `TestUnreachablePeerIsProblemOnlyIfBothNodesStayHealthy`.

# A paused Go client lost its segment

**Found by** an independent tester (a model) of the known limits, for [gateways](paused-gateway-lost-its-segments.md).

**Symptom.** After a pause of a minute, an open agent got no acknowledgement while the sequencers were down.

**Cause.** Log servers took a minute without renewals for the writer's death, and the leader closed the segment.

**Wrong guess.** That nothing tells a paused client from a dead one. The leader cannot, but a log server can: a paused process keeps its TCP connections.

**Fix.** A log server does not report a segment while the connection that last used it is open and silent. If that connection ends, or carries other messages, it does.

**Still open.** A client that has no connection for a minute: one that is cut off, on a suspended machine, or paused behind a tunnel, which closes after 6 s of silence.
The servers then see what they see of a dead machine. Keeping all such segments would grow their memory without bound, and block those agents' opens whenever two replicas are down.

**Cost.** A map entry for each client connection. A segment that a running client dropped without a release stays open while that client is silent.

**Tests.** `TestSegmentOfAPausedClientIsAbandonedOnlyAfterItsConnectionEndsOrResumes`; `TestKnownIssueDisconnectedGoClientLosesItsSegment` for the rest.

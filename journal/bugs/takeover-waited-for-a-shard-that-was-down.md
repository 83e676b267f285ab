# A takeover waited for a shard that was down

**Found by** an independent tester (a model) of the core, once, on a loaded machine.

**Symptom.** While a whole shard was paused for 9 s, one HTTP agent got no acknowledgement: "waiting for the gateway that owns the log". The others moved to the second shard.

**Cause.** A gateway that is silent for 100 ms loses a log to a takeover. The new owner needs the open segment closed, and a recovery needs two of its replicas.
The former owner was running and knew the end, but the leader accepted a release only from the current owner, and nobody told an idle former owner.
The record does not show the takeover itself. Pausing the owner for 300 ms during the shard's pause gave the same error for 6 of 12 agents, all those on that shard.

**Fix.** A takeover that waits sends `WriterHint` to the other gateways. A writer that learns of a takeover, and whose segment may be open, stops counting acknowledgements and releases it.
The leader accepts a proved end from the segment's writer, whoever owns the log. The same script then gave at most 0.5 s.

**Not chosen.** Relaxing the owner check of the release command: a replay of stored entries would then close segments that it had left open. The leader proposes the existing close command instead.
A longer probe timeout would slow every failover, and only make the stall rarer.

**Remains.** If the former owner is dead too, nobody knows the end, and the agent waits for the shard. So does an open, as documented.
So does a takeover that a partition between the two gateways caused, because the hint takes that link: a tester (a model) saw 6 of 12 agents wait 18 s. The promises allow that wait while a shard is down.

**Cost.** One message a second to each gateway for each waiting takeover. Saves in flight at the former owner are resolved one commit later.

**Tests.** `TestWaitingTakeoverNotifiesTheOtherGateways`, `TestSupersededWriterReleasesItsOpenSegment`, `TestReplacedWriterReleasesItsSegmentWithoutAnyReplica`,
and the simulator's mutant "a superseded writer releases before its end". A short search found no seed for a writer that acknowledges during its release, so only the second test covers that.
`TestFencedWriterCannotRollOrReleaseAtAnUnprovedEnd` asserted the former rule; it now covers an unproved end and other writers.

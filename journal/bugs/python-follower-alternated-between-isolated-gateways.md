# A Python follower alternated between isolated gateways without a timeout

**Found by** an independent tester (a model) of histories under faults.

**Symptom.** A Python follower, two gateways, an indexer and a resolver were cut off from the nodes that published. The follower still waited after 240 s, with a timeout of 60 s. With one gateway URL it failed after 69 s.

**Cause.** A new stream inherited the isolation of the previous one only for 10 s, and the follower spends 12 s on each gateway.
So each gateway had forgotten its isolation when the follower returned, and sent progress until it had probed again. That restarted the timeout.

**Fix.** A new stream always inherits the state. Since that may be long out of date, the stream probes as soon as it has a head, instead of 2 s after its start.

**Rejected.** A longer expiry, which more gateway URLs would exceed. No progress before the first probe, which would delay every first follower in an outage of the sequencers.

**Cost.** After a partition has ended, a node's first follower is refused and retries if the probe takes over 250 ms. A gateway that has never been isolated still sends progress for a few seconds, once. The tester's follower now fails after 66 to 75 s.

**Tests.** `TestIsolationOutlastsTheAvoidancePeriod`, `TestIsolationThatEndedWithoutFollowersRefusesNoRequest`.

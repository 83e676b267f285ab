# An idle agent kept a closed segment

**Found by** an independent tester (a model) of the write path.

**Symptom.** After a log server restarted, idle agents got no acknowledgement in a later outage of the sequencers.

**Cause.** The leader closed their segments, and they learned of it only at the next renewal, up to 15 s later.

**Fix.** A replica tells the writer when a recovery closes its segment. An idle log presents its grant on each new connection, so that the replica knows it.

The added rolls showed another bug in the simulator: the scan of idle segments never wrapped while new ones arrived as fast as it advanced. It now runs backwards.

**Cost.** While a log server is down, each idle log queues one query a second for it.

**Tests.** `TestIdleWriterLearnsOfTheRecoveryOfItsSegment`, `TestIdleLogPresentsItsGrantOnEachNewConnection`, `TestNewIdleSegmentsDoNotStarveTheScan`.

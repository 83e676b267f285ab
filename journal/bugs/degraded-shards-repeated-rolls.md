# With a dead member in each shard, every save rolled

An independent tester (a model) of faults under load killed one host of three, with flushes of 50 ms. Each save took 2 s and opened a segment.

**Cause.** After a refusal the writer suspects the other replicas within 20 ms, because the segment needs a roll anyway. A replica that the leader had left out counted as
a refusal, so the healthy two were suspected, and the equally degraded shard looked better.

**Fix.** The short timeout needs a refusal by a replica that the segment was opened with, and applies to one roll between two acknowledgements.
The tester's script got 70 acknowledgements in 20 s, against 10.

**Cost.** A segment that was opened with two replicas judges a silent one by the ordinary timeouts.

Tests: `TestSegmentOpenedWithTwoReplicasWaitsForTheirFlushes`, `TestRefusalInEveryShardCausesOneRoll`.

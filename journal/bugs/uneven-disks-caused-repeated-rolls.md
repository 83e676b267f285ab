# Uneven disks caused repeated rolls

**Found by** an independent tester (a model) of failover.

**Symptom.** Each of two shards had flushes of 0, 1.2 and 1.2 s. Four pipelining agents opened about 60 segments in 25 s instead of 4, and waited twice as long.
Serial agents had always rolled like this. Pipelining ones did since [their saves stopped delaying a roll](pipelined-saves-delayed-a-roll.md).

**Cause.** `isStalled` left two replicas that were four times slower than the third, whatever earlier rolls had shown. The client remembered only waits above 3 s.

**Fix.** That comparison is suspended from an advised roll to the next acknowledgement, and waits for four times `Client.slowFlush`.
That now holds the longest wait from 100 ms up, because a pipelining agent's last wait can be a fraction of a flush. Each record's latency still lowers it.

**Wrong guess.** The first test failed with the fix. A simulated flush includes the records that arrive during it, so some took 1 ms on a slow disk. A disk with `extraDiskLatency` omits them.

**Cost.** If an advised roll leads to a shard with two hung disks whose processes respond, the agent leaves it after 12 s, as for three hung disks, instead of 0.5 s.
An agent that has found two slow shards does not try a third while their latency lasts.

**Tests.** `TestPartialOutageOfTwoDisksInEveryShardCausesOneRoll`, with two mutants.

# Pipelined saves delayed a roll

**Found by** an independent tester (a model) of failover.

**Symptom.** With hung disks on two members of a shard, an agent that saved every 200 ms waited 12 s for an acknowledgement. One that waited for each save moved after 0.5 s.

**Cause.** The writer compares a late replica with the fastest one, and measured that one by its latest acknowledgement. Each further save made it look slower,
until the flush timeout reached four times 3 s.

**Fix.** `computeFlushTimeout` and `isStalled` use the replica's first acknowledgement of the current wait.

**Cost.** A pipelining agent leaves two slow replicas as early as a serial one does. That exposed [repeated rolls](uneven-disks-caused-repeated-rolls.md).

**Tests.** `TestPartialOutageOfTwoDisksMovesAPipeliningWriter`, with a mutant.

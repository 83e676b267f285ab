# A slow indexer set every agent's rate

**Found** by the runs on 100 servers ([where-the-time-goes.md](../where-the-time-goes.md)): a burst of 60 s took 124 s, and the overload outlasted it by a minute.

**Causes.** Clients read from their zone's member whatever its speed. Hedges then added packets to a group without spare capacity. And once a group was saturated, all of its first reads were late, so edits of several files lost and read again.

**Fixes.** A group [divides its reads by its members' load](../group-balancing.md), and does not hedge between backlogs. In a long backlog it serves [the newest reads first](../newest-reads-first.md). Those entries have the costs and the failed attempts.

**Tests.** `TestSlowMemberShedsReadsWithoutOscillation`, `TestStallingMemberShedsReadsUntilItRecovers`, `TestResponsesMoveCallsFromAMemberThatSheds`, `TestReadIsNotHedgedBetweenMembersWithBacklogs`,
`TestNewestReadRunsFirstOnlyInALongBacklog` and `TestSheddingIndexerLosesItsSubscription`.

**Still open.** A group whose members together are too slow delays its excess, and with it the agents that wait for that.

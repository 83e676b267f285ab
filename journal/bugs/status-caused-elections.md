# `status` caused elections

**Found by** the [seven nights](../seven-nights.md), with 128,000 live segments.

**Symptom.** Leaders changed at the times of status queries, and each election discarded the checkpoint in progress.

**Cause.** `describeDegradedSegments` and `describeWaitingLogs` each scanned all live segments under the leader's mutex. The election timeout is 130 ms.

**Fix.** The state keeps two indexes in memory: the count of open segments for each replica set, and the closed live segments.
The status assesses each replica set once, and visits only the closed and the recovering segments. Its text is unchanged.

`BenchmarkGetStatus` has 128,000 open segments on one shard. These are single runs on a shared, heavily loaded machine.

| State | Before | Scan without node lookups (not kept) | Indexes |
| --- | --- | --- | --- |
| Healthy | 39 ms | 22 ms | 0.14 ms |
| A replica restarted, 14,336 recoveries stalled | 66 ms | 42 ms | 9 ms |
| Two replicas down | 122 ms, 128,110 allocations | 48 ms | 40 ms, 86 allocations |

The first attempt kept the scans and removed the node lookups. It gained little, because most of the remaining time went into loading the segments from memory.

**What remains.** While a replica set cannot be recovered, a status still scans all live segments once, to name an agent.
It also scans them for each draining log server, and sorts the names of agents that a lost segment blocks. The metrics scrape never scanned them.

**Tests.** `TestStatusDoesNotScanRecoverableSegments`, `TestStatusAllocatesNothingPerWaitingSegment` and `TestStatusCountsDegradedSegmentsAcrossReplicaSets`.
`TestRandomCommandsKeepOrderDenseAndSurviveRestarts` compares the indexes with those of a reloaded state.

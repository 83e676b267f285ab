// Package segments decides who owns each log, where its segments are placed, and where a segment without a writer ends.
//
// docs/internals/sequencer.md has the steps of a recovery. The leader starts one when a log gets a new owner. A cyclic
// sweep also recovers open segments that have a restarted, failed or draining replica, or that two replicas report as
// abandoned. The sweep leaves a live writer time to roll first.
//
// If two replicas continue their shared prefix differently, the recovery waits for the third. If that decides nothing,
// the end is the shared prefix. A recovery without progress starts again, and then drops a tail that at most one
// replica can have acknowledged.
//
// If two replicas respond with different tails and cannot prove the end, the recovery is partial. It freezes the
// segment, and cuts the records that they hold without closing it. Only a recovery chooses the cuts and the end of a
// frozen segment, because a replica that lost its disk may have agreed on other records before. The writer may still
// close it at or below the cut, or at a signed end that a replica has shown to continue the cut.
//
// A writer that rolls or releases a segment names its end, with the replicas' signed acknowledgements of that record.
// If the end is already cut, or two replicas have signed the same hash, one command closes the segment, even while the
// whole shard is down. Otherwise the leader recovers the segment. A replaced writer may still release its open segment,
// but may not roll.
//
// A closed segment is lost once all three members have reported that no peer holds its end. Its log gets no new segment
// until it is fully cut.
//
// In a new segment, an unusable replica has boot ID 0, so it acknowledges nothing. A shard needs two usable replicas
// with space for the writer's next record. A local proxy ranks the shards by a hash of its own, so that its agents
// share few shards.
package segments

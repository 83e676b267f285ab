# A forced removal trusted stale health

**Found by** an independent tester (a model) of the operator's procedures.

**Symptom.** One member was paused while a segment was opened and closed, the second lost its disk, and the third was down.
0.5 s after the first resumed, `node remove --force` of the third succeeded, and 20 acknowledged saves were lost. Damage that the remaining members had not read had the same effect.

**Cause.** For closed segments, the leader trusted health reports. They omit a segment that the member has not learned of, and damage that nothing has read.

**Fix.** The removal no longer uses those reports. The leader lists the committed records, and the shard's running servers read them. One intact copy of each record suffices, on any of them.
The last segment is fixed at the start, so the scan [ends while agents save](forced-removal-never-finished-under-load.md). The command waits for as long as the scan advances.

**Rejected.** The response to a drain's `RequestProof` describes the state in memory, so it misses undetected damage too, and it needs every segment closed. A drain can rely on it, because the successor has read and copied each record.
Dropping the page cache before each read would slow the shard's readers; the successor copies from the same cache.

**Cost.** One read of the shard before the spare joins it, and one new message. Under load on a busy machine, with the files in memory, the command took 0.7 s instead of 0.1 s for 146 MiB, and 7.7 s for 1.4 GiB. `--accept-data-loss` skips that.

**Tests.** `TestForcedRemovalIgnoresStaleHealth` and the others in its file; `TestForcedRemovalReadsTheRemainingCopies` with real processes;
the simulator's `TestLastCopyInAClosedSegmentIsNotRemovedByForce`, with two mutants.

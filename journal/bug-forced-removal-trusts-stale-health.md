# A forced removal trusts stale health

**Found by** an independent tester (a model) of the operator's procedures. It is open.

**Symptom.** One member was paused while a segment was opened and closed, the second lost its disk, and the third was down.
0.5 s after the first resumed, `node remove --force` of the third succeeded, and 20 acknowledged saves were lost. After 2 s it is refused.

**Cause.** The resumed member reports no missing records until it learns of the segment. For closed segments, `mayHoldLastCopy` trusts that report.

**Possible fix, not tried.** Require one member's `Proof`, as a drain does. A drain first fixes its last segment in the view and closes the segments through it.
A forced removal keeps no such state between retries, and a bound that moves with each retry could [stall it under load](bug-forced-removal-never-finished-under-load.md).

**Test.** `TestKnownIssueForcedRemovalTrustsStaleHealth`, with scripted heartbeats.

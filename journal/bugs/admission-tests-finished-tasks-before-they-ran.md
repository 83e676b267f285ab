# Two admission tests finished tasks before they ran

**Found by** CI under `-race`, in `TestBulkCallsGetTheirShareOfTimeBesideABacklog` and `TestBulkYieldsToPointReadsWithoutStarving`.

**Cause.** The tests called `Finish` while the task's goroutine was still starting and reading `usesShare`. The product calls `Finish` only once `Run` has been called.

**Fix.** The tests first require that the expected task has started. Their workloads and bounds are unchanged.

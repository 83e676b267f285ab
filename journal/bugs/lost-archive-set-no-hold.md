# Two losses of the whole archive set no hold

**Found by** an independent tester (a model) of [the hold on trimming](nodes-trimmed-while-the-archive-was-lost.md).

**Symptom.** Further saves took the log servers above half of their disks, they trimmed, and `backup --rebuild` then failed:

- The S3 bucket was deleted. The status said that it did not exist.
- A full archive was replaced with an empty one while the uploads of a checkpoint were failing.

**Cause.** The identity check recorded damage only for an emptied or foreign archive, and a missing bucket was an untyped error.
That check also ran only at the start of a cycle. A failing job is repeated within its attempt, and requests a listing only at its third failure.

**Fix.** `archive.IsStorageLoss` also covers a missing bucket, `ESTALE`, `ENOTDIR` and the errors of a damaged device.
During an attempt the leader reads the claim every 5 s. If that shows a loss, the attempt ends and the next cycle records the damage.
The hold ends without an operator when the objects return.

A first version ended the attempt when the scrubber's listing failed with such an error. It missed the second case, and the read of the claim made it redundant.

**Cost.** One small read every 5 s during a long attempt. A transient `EIO` or `ESTALE` holds trimming until the next checkpoint.
Like an unmount, it replaces the recorded damage, so a loss that an operator had accepted and that no rebuild has repaired needs that consent again.

A service that is unreachable or denies access [has a hold of its own](archive-outage-did-not-hold-trimming.md), which also replaced the read every 5 s.

**Tests.** `TestLostStorageHoldsTrimmingUntilItReturns` and `TestLossDuringAFailingAttemptHoldsTrimming`. The simulator has neither fault.

# A frozen segment was never closed

The simulator found it, with a broken writer whose three replicas had different records and had all restarted. The agent could not be opened again.

**Cause.** In a frozen segment, the second response made each attempt partial before the third arrived. Different records are never cut, so that repeated for ever.
The first guess, that a new leader had dropped the recovery, was wrong.

**Fix.** After an attempt in which every replica responded, the next waits a second for all of them before it becomes partial.

Test: `TestFrozenSegmentWithThreeDifferentTailsIsClosed`.

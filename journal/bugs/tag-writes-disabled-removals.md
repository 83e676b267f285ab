# After 4,096 tag writes, `gc`, `redact` and `retention set` failed for good

**Found by** an independent tester (a model) of capacity, who moved one tag 4,096 times.

**Effect.** Each command failed with `sequence_gap`, also after a restart. No secret could be removed.

**Cause.** The three requests had no ID and no sequence, so the leader submitted them with sequence 0. It refuses a request whose sequence is 4,096 results old, because it may have dropped that result.
The missing ID had a second effect: a late attempt of `retention unset` undid a later `retention set`.

**Fix.** The requests carry the ID and the sequence of every other control request. The leader plans only after it has looked for an earlier result.
It also commits a request that changes nothing. Otherwise that request has no result, and its late attempt would take effect.

**Rejected.** Letting the leader fill in the current sequence ends the refusal, but leaves the late attempts.

**Cost.** One more round trip for each command, and a new version of the view for one that changes nothing.

**Tests.** `TestRemovalsWorkAfterMoreTagWritesThanRetainedResults` and `TestLateAttemptDoesNotChangeTheRetention`.

# One slow flush delayed a later failover

**Found by** an independent tester (a model) of failover.

**Symptom.** All disks stalled once for 13 s and recovered. When the disks of one shard then stopped flushing, the gateway's agents waited 42 s instead of 3 s.

**Cause.** `Client.slowFlush` kept the slow wait for a minute, however fast later flushes were.

**Fix.** Each acknowledgement lowers it to the record's time since admission. The time since the previous acknowledgement would not do, because it is near 0 within a slow batch.

**Cost.** If disks alternate between fast and slow, the first slow save after a fast one rolls once.

**Test.** `TestFlushTimeoutFallsWithTheLatencyOfALaterRecord`.

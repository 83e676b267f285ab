# A probe ignored the record's size

**Found by** an independent tester (a model) of combined faults.

**Symptom.** A save of 30 MiB did not fit on one member, and another was cut off. It took 630 MiB of the third in 45 s.

**Cause.** The leader counted the member without space as trusted in a new segment, so it advised a roll to the same shard again and again.

**Fix.** `ProbeRoll` carries the size, and placement does not trust a member without space for it.

**Cost.** One field in a message.

**Tests.** `TestLastCopyThatFitsOnNoReachablePeerIsNotStoredAgain`.

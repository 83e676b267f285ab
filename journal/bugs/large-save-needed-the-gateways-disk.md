# A large save needed the gateway's disk, and blocked its Python agent

**Found by** an independent tester (a model) of limits and scale.

**Symptom.** At a gateway with under 2 GiB of free disk, a change of 150 MiB always got 503. Python sent it again before each later save.

**Cause.** Without disk, the spool holds at most 192 MiB of a body, whose limit is 400 MiB.

**Rejected.** `limit_exceeded`: it says that the change never appears, but an earlier attempt may have reached another gateway.

**Fix.** A body that the spool could never hold goes to a second spool, which has memory for one body at the limit. On such a gateway, so does a save of unknown length.

**Cost.** Up to 533 MiB more memory, only on a gateway that lacks the disk.

**Test.** `TestBodyThatExceedsTheSpoolNeedsNoDisk`.

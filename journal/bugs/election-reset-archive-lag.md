# Each election reset the archive's lag

**Found by** a rehearsal of [seven nights](../seven-nights.md) on a machine with a load average of 300.

**Symptom.** No checkpoint committed for 190 s, and the log servers refused saves. Meanwhile `status` gave a lag of 0 to 27 s, so neither
"a checkpoint is overdue" nor the alert `CutlogCheckpointIsOverdue` could appear.

**Cause.** The leader changed more often than an attempt could finish, and each leader measured the lag from its own election.

**Fix.** Every sequencer notes, on its monotonic clock, when its state last gained a checkpoint or needed none. A new leader starts from that time.
The result can be too low by the duration of one attempt, and after a restart of the new leader.

**Rejected.** The age of the last checkpoint. In an idle cluster it reaches an hour, so one save and one election would report an overdue checkpoint.

**Not changed.** A new leader still discards its predecessor's attempt, so elections at shorter intervals than an attempt stop all checkpoints.

**Test.** `TestArchiveLagOutlastsAnElection`.

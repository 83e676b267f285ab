# The largest change blocked a backfill

**Found by** an independent tester (a model) of the write path.

**Symptom.** A change of 256 MiB after one of just under 4 MiB was never copied to an empty disk.

**Cause.** One response held both, and exceeded the limit of a frame.

**Fix.** A record above the limit of a response is sent alone.

**Cost.** Such a record may be read twice.

**Tests.** `TestRecordAboveTheResponseLimitIsPulledAlone`.

# A dead log server stalled a rebuild, and with it every checkpoint

**Found by** an independent tester (a model) of the archive's rebuild. No release had it.

**Symptom.** An object was lost, its records were trimmed, and one log server was dead. After 150 s the rebuild had neither succeeded nor failed.
Later saves got no checkpoint, and `cluster accept-data-loss archive` was refused.

**Cause.** A rebuild asks every replica for a record that one has trimmed. It waited 30 s for the dead one, once for the batch and once for the put, in each repetition of the job.

**Fix.** In a rebuild, a read fails once the remaining replicas have been down for 2 s. That error permits no tombstone, because the stopped server may have the record.

**Cost.** If a whole shard is down for some 15 s, the rebuild is reported as failed. The leader repeats it.

**Test.** `TestRebuildFailsWhileALogServerIsDown`.

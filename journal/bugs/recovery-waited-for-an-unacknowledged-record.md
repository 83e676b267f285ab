# Recovery waited for a record that was never acknowledged

**Found by** an independent tester (a model) of the write path.

**Symptom.** An agent could not be opened when its last record was on one replica, and the others were full or could not reach that one.

**Cause.** Recovery always copied the longest tail to a majority.

**Fix.** If a copy has timed out, and at most one replica can have acknowledged the tail, the segment ends at the shared prefix. A replica that is silent or has restarted counts as one that can have.

**Cost.** Such an open takes over a second. If the full replicas have also restarted, it waits for space, because the record may have been acknowledged.

**Tests.** `TestTailThatCannotBeCopiedIsDroppedOnlyIfItWasNeverAcknowledged`, and a mutant in the simulator.

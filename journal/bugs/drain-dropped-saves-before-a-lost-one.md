# A drain dropped the saves before a lost one

**Found by** an independent tester (a model) of combined faults.

**Symptom.** A plain `node remove` removed the only holder of 17 acknowledged saves, whose segment had lost its last record.

**Cause.** The change that let such a shard drain compared only cuts, so a server with uncut records proved the same as an empty one.

**Fix.** A proof counts those records, and the drain waits while the draining server has any. Copying them was not tried: no committed hash covers them.

**Cost.** Removing such a server needs `--force --accept-data-loss`, even if a member holds the same records.

**Tests.** `TestLastCopyBeforeALostRecordIsNotDrained`.

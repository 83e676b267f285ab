# A spare replaced the holder of a lost save

**Found by** an independent tester (a model) of combined faults.

**Symptom.** A member that was stopped for 45 s, to get its former disk back, was removed automatically. That disk had the only copy of a save.

**Cause.** The drain of a shard with a lost segment skipped a server that had been down for 10 s. `--force` also trusted the members' health, which omits a lost end.

**Fix.** The drain waits for that server, and `--force` is refused. The spare still joins.

**Cost.** In such a shard, each dead member needs `--force --accept-data-loss`.

**Tests.** `TestLastCopyOfALostRecordIsNotRemovedWhileItsServerIsDown`.

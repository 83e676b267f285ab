# A restore waited without end for copies that did not exist

**Found by** an independent tester (a model) of the operator's procedures, for a host that was gone; by reading, for a shard without any copy.

**Symptom.** The restore waited for a log server "to report the records", or because "no log server of shard N has data". `override-gate` exited 0, and changed nothing.

**Cause.** While records were missing, only a response from every server of the shard, and one directory with data, ended those waits.

**Fix.** An override during such a wait accepts the loss that its reason describes, as for replaced log servers. An earlier override does not, and none skips a running server.

**Cost.** One more `override-gate` than before can now delete positions. The problem in the status says so.

**Tests.** `TestRestoreContinuesWithoutAStoppedLogServerOnlyAfterAnOverride`, `TestRestoreWithoutAnyCopyOfAShardContinuesOnlyAfterAnOverride`. The simulator's operator overrides no gate.

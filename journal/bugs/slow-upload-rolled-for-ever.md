# A slow upload rolled for ever

**Found by** an independent tester (a model) of the write path, and one of the clients.

**Symptom.** With two shards, a save of 5 MB at 8 Mbit/s never completed. The writer moved to the other shard and started again.

**Cause.** The writer allowed 100 ms for each megabyte, and then took the replicas' silence for a failure. Its queries waited behind the record.

**Fix.** A node sends `ReceiveProgress` while a client's frame is still arriving, and the writer's timeouts start at the last one.

**Rejected.** Watching the client's own writes: sockets and proxies accept megabytes at once, and then show nothing for seconds.

**Cost.** One small message every 50 ms during a slow frame.

**Tests.** `TestSlowTransferCausesNoRollUntilItStops`.

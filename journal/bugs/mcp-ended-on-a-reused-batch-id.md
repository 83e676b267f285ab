# A batch that reused a running batch's ID ended `cutlog mcp`

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** The server exited, with its other calls unanswered.

**Cause.** The SDK treats that as an error of the connection. The filter in front of it compared IDs only within one batch.

**Fix.** The filter keeps the IDs of running batches, and refuses the line.

**Cost.** None.

**Test.** `TestSessions`, "refuse the ID of a running batch".

# Python's wait for an outcome took another writer's receipt

**Found by** an independent tester (a model) of the core under load.

**Symptom.** A durable save waited for its outcome. An operator dropped it with `--accept-data-loss`, and another writer took the sequence. `save` returned that writer's `applied`.
Without the other writer it raised `UnknownOutcomeError`, although the gateway had said `fenced`.

**Cause.** The wait queried the sequence without the agent's epoch, and took every error for an unknown outcome. The fix that gave queries an epoch had missed this caller.

**Fix.** The query has the epoch, and `fenced` is raised as it is. MCP, the command line and Go wait through the writer's own call, and a checkout compares the epoch itself.

**Cost.** None.

**Test.** `test_dropped_save_does_not_get_another_writers_receipt`.

# MCP returned another writer's receipt for a dropped save

**Found by** a review of every wait for an outcome, after an independent tester (a model) of the core found this mistake in Python.

**Symptom.** A `save_change` timed out after its acknowledgement, `--accept-data-loss` dropped it, and another writer took the sequence. `get_outcome` without `epoch` could then return that writer's receipt.

**Cause.** The server forgot the save's epoch once the save was durable, and never added it to the query.

**Fix.** It queries in that epoch, and keeps it until the change has a position.

**Ruled out.** Go's `Pending`, and with it `put`, `save` and `import`, compares the segment. An interrupted checkout save compares the digest and the epoch.
An import's wait at its start uses no receipt. `cutlog outcome` and Go's `GetReceipt` without an epoch describe whichever change has the sequence, as documented.

**Cost.** None.

**Tests.** `TestOutcomeOfOwnAcknowledgedSaveIsQueriedInItsEpoch`.

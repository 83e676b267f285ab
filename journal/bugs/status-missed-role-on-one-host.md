# The status missed indexers on one host

**Found by** an independent tester (a model) of operations.

**Symptom.** After an addition and a removal, the loss of one host stopped all reads, without a warning.

**Cause.** The expected number of hosts was the current one, and the line about redundancy counted nodes.

**Fix.** Indexers or gateways that removals leave on one host are a problem, and that line counts hosts.

**Cost.** None.

**Tests.** `TestRoleThatRemovalsLeaveOnOneHostIsProblem`.

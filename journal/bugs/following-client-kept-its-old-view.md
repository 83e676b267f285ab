# A following client kept its old view

**Found by** an independent tester (a model) of histories under faults.

**Symptom.** After the indexers were replaced, a Go client that followed the history could never read again.

**Cause.** A refresh ignored nodes with only a bulk connection, such as the follow's. Yet that connection's traffic suppressed the fallback to the gateways.

**Fix.** Every connected node is a source of views.

**Cost.** A second connection to that node.

**Tests.** `TestClientRefreshesItsViewThroughABulkConnection`.

# Without sequencers, an indexer's restart made durable changes unqueryable

**Found by** an independent tester (a model) of the clients, as a regression from the fix for [stale `durable` receipts](query-reported-published-change-as-durable.md).

**Symptom.** The sequencers were down, and one indexer restarted. A gateway then returned 503 for a change that it had just acknowledged.

**Cause.** Only a leader's head told a process what its predecessor may have served, so it denied nothing without one.

**Fix.** Such a process announces its boot ID to the gateways, and its denials carry it. A gateway accepts them for the changes that it appended after the announcement.

**Failed attempt.** Comparing the indexer's uptime with the change's age. That works on every gateway, but makes an answer depend on the rates of two clocks.

**Not restored.** A change from before the restart, or any change while an indexer is down: the silent process may have served its outcome. Other gateways and Go clients have no announcement to order against the append.

**Tests.** `TestDurableChangeIsQueryableAfterAnIndexerRestartedWithoutSequencers`, `TestDenialOfARestartedIndexerCoversOnlyLaterChanges` and its mutant.

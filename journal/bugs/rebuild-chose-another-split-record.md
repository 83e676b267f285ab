# A rebuild chose another replica's record

**Found by** an independent tester (a model) of the known limits.

**Symptom.** Under 85212ec, a broken writer sent its replicas different records. After the upgrade, a rebuild of the indexers changed 16 of another agent's 24 outcomes.

**Cause.** Those cuts have no hash, so a resolver took the header of whichever replica it asked.

**Failed attempt.** An audit of each history against the replicas only reported the difference. It stays, as a warning.

**Fix.** At its first change without a hash, a resolver copies the history of a peer that is ahead. Without one, it resolves such a change only if the replicas agree, and otherwise stops there.

**Rejected.** A majority vote: the old release published the first header that was reported, often the minority's. Waiting for a dead log server: that would block the rebuild of every upgraded cluster, broken writer or not.

**What that left open.** If every resolver's history was lost, and the replicas with the published record were replaced or silent for 10 s, nothing showed the split. [The anchor](../history-anchor.md) closed that, and the comparison now runs only without one.

**Cost.** A rebuild from the logs reads the old headers four times, and waits 10 s if any log server is down.

**Tests.** `TestRebuildTakesASplitRecordFromAPeersHistory`, `TestRebuildWithoutAnAnchorStopsAtASplitRecordUntilItsReplicasAgree`, `TestUnhashedRecordsAreRebuiltWithoutOneLogServer`, `TestRebuildWithoutAnyCopyOfASplitRecordIsRefusedUntilItIsAccepted`.

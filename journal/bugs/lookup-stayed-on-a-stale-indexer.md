# A lookup stayed on a stale indexer

**Found by** an independent tester (a model) of histories under faults.

**Symptom.** With one indexer cut off from the other nodes but not from clients, queries and repeated saves got no outcome for the whole partition.

**Cause.** A lookup moved to the next indexer only after silence, and that one kept responding that it lacked the change.

**Fix.** After 500 ms, a lookup of a durable change asks the next indexer in each round.

**Cost.** A long wait for an outcome connects to more indexers.

**Tests.** `TestLookupLeavesAnIndexerThatKeepsLackingAPublishedChange`.

# A query reported as durable an outcome that a removed indexer had served

**Found by** the simulator: seed 12067 of 20,000, at 9d1a005.

**Symptom.** One of two indexers served an outcome and was then removed. The other was 20 positions behind. A query returned `durable`, without asking the leader.

**Cause.** A denial by every indexer of the view counted as [proof that nobody had the outcome](query-reported-published-change-as-durable.md). The view omits removed indexers.

**First fix.** That proof counts only after the leader has been silent for 500 ms. That left the case of a silent leader.

**Fix.** An indexer asks the leader for the head again whenever an indexer is added or removed, and its denials name that membership. A query accepts only those of its own view.
This assumes that a removed indexer gets no positions after that head; it exits when it learns of its removal.

**Cost.** Without the sequencers, every `durable` receipt of a query takes at least 500 ms, or half of its timeout.

**Tests.** `TestQueryWaitsForTheLeaderAlthoughEveryIndexerLacksTheChange`, `TestDenialCountsOnlyForTheSameSetOfIndexers`, and a mutant for each.

The only other failure of that run, seed 6526, is in the simulated caller. It retries on a random gateway, and drew the failed one of two so often that 15 s passed.
The running gateway responded to every request that reached it. The caller is unchanged.

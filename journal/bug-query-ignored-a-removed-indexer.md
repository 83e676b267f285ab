# A query reported as durable an outcome that a removed indexer had served

**Found by** the simulator: seed 12067 of 20,000, at 9d1a005.

**Symptom.** One of two indexers served an outcome and was then removed. The other was 20 positions behind. A query returned `durable`, without asking the leader.

**Cause.** A denial by every indexer of the view counted as [proof that nobody had the outcome](bug-query-reported-published-change-as-durable.md). The view omits removed indexers.

**Fix.** That proof counts only after the leader has been silent for 500 ms.

**Still open.** The same case while the leader is silent. A fix needs the head at each removal in the view, and an indexer that denies nothing below it.

**Cost.** Without the sequencers, every `durable` receipt of a query takes at least 500 ms, or half of its timeout.

**Tests.** `TestQueryWaitsForTheLeaderAlthoughEveryIndexerLacksTheChange`, `TestKnownIssueQueryWithoutALeaderIgnoresARemovedIndexer`.

The only other failure of that run, seed 6526, is in the simulated caller. It retries on a random gateway, and drew the failed one of two so often that 15 s passed.
The running gateway responded to every request that reached it. The caller is unchanged.

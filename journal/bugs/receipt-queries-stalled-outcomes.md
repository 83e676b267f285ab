# Concurrent queries of a large receipt failed, and stalled other agents' outcomes

**Found by** an independent tester (a model) of limits and scale.

**Symptom.** Of 60 concurrent queries of a loser with 100,000 conflicts, half got 503. An unrelated save took 4 to 6 s, and each indexer 2.5 GiB.

**Cause.** A lookup repeats `QueryChange` from 50 ms on. The indexer expanded, hashed and sent the change for every copy.
Those responses filled the queue of the connection that also carries the gateway's outcomes.

**Fix.** The queries that wait for one position share one read, and each connection gets one `ChangeState` with all of its nonces.
On loaded cores, successes went from 0 to 60, the slowest unrelated save from 29 s to 0.1 s, and the indexers' peak from 4.3 GiB to 363 MiB (one run each).

**Cost.** One more field in `ChangeState`. The gateway still encodes the JSON once for each request.

**Tests.** `TestConcurrentQueriesGetOneResponseForEachConnection`, `TestOneChangeStateEndsTheLookupOfEachNonce`.

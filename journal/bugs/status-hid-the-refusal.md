# `status` hid the refusal of a starting node

**Found by** an independent tester (a model) of operations.

**Symptom.** With TLS and one of three hosts back, it printed "context deadline exceeded" after 30 s.

**Cause.** The client took the slow refusal for a timeout and repeated the request. A later failed connection also replaced it.

**Fix.** `status` returns the refusal, which names the voters. Every client prefers a refusal to a failed connection in its error.

**Cost.** It prints no table in that state, because no node can verify the token.

**Tests.** `TestStatusWithTLSNamesTheVotersWhileTheyLackAMajority`.

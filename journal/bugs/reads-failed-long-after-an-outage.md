# Reads failed long after an outage

**Found by** an independent tester (a model) of the operator's procedures.

**Symptom.** After a pause of the sequencers for 2.5 s, 611 of 1,000 waiting reads failed at 12 s.

**Cause.** Each retry after a refusal needed the retry budget, which refills by five probes a second.

**Fix.** Once a node has served one retried call, the calls that it refused as `unavailable` before that retry without the budget.

**Cost.** The waiting calls return within one backoff, up to 500 ms.

**Tests.** `TestRefusedCallsNeedNoBudgetOnceTheNodeServesAgain`.

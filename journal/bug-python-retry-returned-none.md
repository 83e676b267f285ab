# Python's `retry_save` returned None for a save that applied

**Found by** an independent tester (a model) of checkouts and tools.

**Symptom.** With the sequencers paused, `save` raised `UnknownOutcomeError`. `retry_save` then returned `None`, which reads as "never saved", where the manual promises the receipt.

**Cause.** The agent remembered only a request that might not be durable, and not a durable change without an outcome.

**Fix.** It remembers both. For the second, `retry_save` waits for the outcome again.

**Cost.** That call blocks while ordering is down, up to the timeout.

**Test.** `test_retry_returns_the_outcome_of_a_durable_save`.

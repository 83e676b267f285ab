# Python's `retry_save` returned None for a save that applied

**Found by** an independent tester (a model) of checkouts and tools.

**Symptom.** With the sequencers paused, `save` raised `UnknownOutcomeError`. `retry_save` then returned `None`, which reads as "never saved", where the manual promises the receipt.

**Cause.** The agent remembered only a request that might not be durable, and not a durable change without an outcome.

**Fix.** It remembers both. For the second, `retry_save` waits for the outcome again.

**Incomplete at first.** One remembered receipt served all threads, so another tester (a model) got `None` in one thread, and the wrong receipt in the other. Each thread's last save is now kept until it has its result.

**Cost.** That call blocks while ordering is down, up to the timeout.

**Tests.** `test_retry_returns_the_outcome_of_a_durable_save`, `test_each_thread_retries_its_own_save`.

# A tag of an unpublished position had an unknown result

**Found by** an independent tester (a model) of the clients.

**Symptom.** With two gateways, Python's `set_tag` beyond the head raised `unavailable` instead of `position_not_published`.

**Cause.** The short first attempt timed out while its gateway waited for the position, so the write might have happened.

**Fix.** `set_tag` first waits for an unseen position with a read, within the same timeout.

**Cost.** One more request for a position that the client has not seen.

**Tests.** `python/tests/test_ambiguity.py`.

# A listing at an old position waited for its batch

An independent tester (a model) found it. No release has it.

**Symptom.** One of two groups is cut off from the resolvers. One client lists a directory at a new position, and another at an old one, through the same gateway.
The old listing took 2 s instead of 10 ms, or failed with 503 if its timeout was short. No answer was wrong.

**Cause.** An indexer waited for the highest position of a [batch](../listing-batches.md) before it answered any query.

**Fix.** It waits for the lowest position, which every query needs, and then at most 20 ms for the highest. A query that is still ahead gets no page, so its caller sends its own request.
Without the 20 ms, an indexer's usual lag would take the newest listings out of their batches.

**Cost.** Where an indexer lags by more than 20 ms, the newer listings of a batch cost one more call each. That was not measured.

**Test.** `TestBatchOfListingsHasThePagesOfSingleOnes`. It expected one unpublished position to fail the whole batch, and now expects that only if no position is published.

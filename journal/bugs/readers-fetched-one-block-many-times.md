# Readers of a large change fetched its block many times, and timed out

**Found by** `TestPausedClientsNeitherExhaustMemoryNorFailOthers/ReadersOfLargeChange`, which failed under the race detector on busy machines.
An independent tester (a model) traced it.

**Symptom.** 100 readers of a change of 100,000 files got 503: `no indexer continued the stream within 12s`. Without the detector nobody failed,
but each indexer fetched the same block of 11.7 MB up to 11 times.

**Causes.**

- Concurrent misses of the indexer's block cache were not merged. Each of 8 permits fetched and decoded its own copy, which made all of them slow.
- Only calls that load content could report progress. A page of the history was silent while it fetched, decoded and encoded, so its caller gave up on a healthy node.

**Fix.** A reader waits once for a running fetch of its position, and gets that fetch's progress. Every call whose caller asks for progress gets it, which
removes a condition. `ReportComputation` now informs the caller by itself, and covers the decoding.

**Rejected.** A lock for each position, taken in a loop. A point read that returns no block would then run once for each waiter, one after another.

**Earlier attempt.** Progress during the gateway's encoding fixed another message of the same test, but not this one.

**Limit.** Readers of different positions in one block still fetch separately, at most 8 at a time.

**Tests.** `TestConcurrentReadersShareOneFetchAndItsProgress` (8 fetches and no progress before), `TestReaderFetchesAfterTheSharedFetchIsCancelled`.

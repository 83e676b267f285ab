# The history looked up deferred winners one at a time

**Found by** `TestPromisesHoldDuringRepairs` on a saturated machine. Its final read of 81,000 changes timed out after 3 minutes.

**Cause.** A resolver defers a winner that it no longer remembers, such as an old deletion. A page of the history then asked the slots for that winner,
and waited for the response before it read the next change. A follower with a filter did the same. Only followers without a filter overlapped the requests.

**Fix.** All three use `History.ExpandChanges`, which runs 16 searches at a time. A page collects up to 16 losers, across blocks, and keeps its limits of bytes, work and time.

**Measurement.** On a virtual clock, with 10 ms for each request to the slots, a history with 320 losers took 3.2 s, and now takes 0.2 s.

**Rejected.** One request for many losers. Each loser asks about another position, so that needs a new call, and it would bypass the shared searches and their cache.

**Not related.** The uploads for checkpoints copy blocks, and look up no winner.

**Test.** `TestHistoryLooksUpABoundedNumberOfLosersConcurrently`.

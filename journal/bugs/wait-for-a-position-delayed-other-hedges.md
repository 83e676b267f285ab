# One client's wait for a position delayed the hedges of others

An independent tester (a model) found it.

**Symptom.** One client repeatedly waits 3 s for an unpublished position. When one indexer of a pair was paused for 4 s, the gateway's other reads often waited until it resumed.

**Cause.** The waiting call is hedged, and both indexers hold it. The hedge that lost gave its link a latency of 3 s, so the next read at the paused indexer would be hedged after 9 s.
The first guess was the winner's sample. That has the same mistake, but only if the position arrives: a refusal gives no sample.

**Fix.** Both samples of a link omit the time for which the winner's handler waited. An error response now reports that time too, in the field that it already had.

**Cost.** A link's latency no longer shows a wait for a lagging position, so such an indexer is avoided only once a hedge overtakes it.
The estimate for each kind of call still includes waits, because it keeps reads of the archive from being hedged. So successful long waits can still delay hedges of the same kind of call; that was not tried.

**Tests.** `TestWaitForAPositionDoesNotDelayLaterHedges`, `TestErrorResponseHasTheHandlersWaitTime`. On real processes, reads took over 2.5 s in 3 of 8 pauses before, and in none of 16 after.

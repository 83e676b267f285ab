# A large read timed out while it advanced

**Found by** the tests, on a saturated machine, as a regression from the fix for [shared loads](shared-loads-multiplied-timeouts.md).

**Symptom.** An HTTP read of 100 MiB got 503, "no indexer responded to ReadFiles", on a healthy cluster. `cat` could fail alike.

**Cause.** That fix replaced an allowance by size with a timeout without progress, but only arriving bytes counted. An indexer fetches a large file whole from the log servers before it sends any.

**Fix.** The indexer sends `CallProgress` while its batches arrive, while the fetches ahead of it advance, and while it encodes. The reader's own decoding counts too.
Progress after a node's refusal does not, or a file with a damaged last block would be retried forever.

**Not covered.** A wait in the indexer's admission queue, or for its memory for responses, is no progress.

**Cost.** Up to four small messages a second for each slow read.

**Tests.** `TestLargeReadOutlastsItsTimeoutWhileTheIndexerFetchesIt`, `TestProgressOfAHandlersQueueReachesTheCaller`, `TestProgressAfterARefusalExtendsNoTimeout`.

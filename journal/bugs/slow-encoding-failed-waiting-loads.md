# The encoding of a large change failed the requests that waited for it

**Found by** `TestPausedClientsNeitherExhaustMemoryNorFailOthers/ReadersOfLargeChange`, once, under the race detector on a saturated machine.

**Symptom.** "Another request's load of the same data made no progress for 12s."

**A wrong guess** was that a paused client had stalled the load. A load writes only to the spool, and a reader holds the item's lock only while it copies from there. The failure also came before the first response had begun.

**Cause.** Arriving bytes and the decoding of content counted as progress, but the encoding of a change as JSON did not. Its own request survived that, and those that waited for the item or for its memory did not.
The failed run has no profile, so this cause is inferred. A test with a slow encoder gives the same error.

**Fix.** The encoding of a line above 4 MiB reports progress.

**Test.** `TestSlowEncodingFailsNoLoadThatWaitsForIt`.

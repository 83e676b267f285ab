# A download outlived a redaction

**Found by** `TestRedactionSurvivesKills`, under load. In 6 of 60 runs an indexer still had the secret after `redact` had returned, and 4 s later.

**Cause, in part.** The times of its tables show that the restarted indexer had started from the checkpoint, and downloaded snapshots of content while the redaction was in progress.
Why the purge then missed them is not established.

**Fix.** No content is downloaded while the retention has a generation that the known checkpoint has not collected. With that, none of 60 runs failed.
An indexer whose view is older than the redaction can still download, so the purge of such a snapshot needs a test of its own.

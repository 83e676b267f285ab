# A download outlived a redaction

**Found by** `TestRedactionSurvivesKills`, under load. In 6 of 60 runs an indexer still had the secret after `redact` had returned, and 4 s later.

**A first fix hid it.** The tables were snapshots that the restarted indexer had downloaded during the redaction, so a guard stopped such downloads. None of 60 runs failed then.

**Wrong guesses.** A partition marked as purged before the download; a download from a stale catalog; a chain that `listAffected` does not find. Reading the slot store excluded each.
Log lines in four failing runs showed that the purge had run after the download, and had not opened any table: its list of pending redactions was empty.

**Cause.** A node gets its view in two ways. The leader sends the binary encoding, and a poll, which every start begins with, returned the public JSON.
That omits a redaction's `Generation` and `Head`, `PurgeGeneration` and `AcceptedLosses`. The first view of a version stays, and is saved.
With generation 0 the redaction counted as purged long ago, so the indexer reported a purge that had removed nothing.
Downloads were incidental: any table of an indexer that polled the view was affected, and so were the caches that gateways and searches clear by `PurgeGeneration`.

| Option | Verdict |
| --- | --- |
| Publish the fields in the JSON | No. The next internal field would repeat the bug. |
| Polls return only the binary encoding | No. `TestNodeStopsAtAClusterVersionThatItCannotRead` failed: an outdated node [learns the cluster version from the JSON](../cluster-version.md). |
| **A poll's JSON also carries the binary encoding** | A node that supports the cluster version uses only that, as in messages and on disk. |

The guard is removed. It would also have delayed every download for the length of a collection.

**Tests.** `TestPolledViewHasTheGenerationsOfARedaction`, and `TestPurgeRemovesRedactedBasesFromADownload` for what the guard prevented.

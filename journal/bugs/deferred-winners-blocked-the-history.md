# Changes that lost to deletions made the history unreadable

**Found by** independent testers (models) of the read path and of the history. The growing scan was a known limit.

**Symptom.** On a healthy cluster, a range with 600 small edits that lost to large deletions, or with one losing change of 100,000 files, could never be listed,
and followers ended. With a group of indexers down, 200 such changes sufficed, and acknowledgements stopped too.

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| Each loser decoded its winner's block for the agent's name, and two large blocks evicted each other. | A cache of agent names by position. |
| Each path of a loser took one call. | `ReadWinners` takes 512 files or directories. |
| A page had no time limit, and a retry began from nothing. | A page ends after 250 ms. Callers share a search, which outlives them by 30 s. The cache of results is bounded by bytes, not to 16 changes. |
| In an outage each loser waited 250 ms, and then scanned the history. | Only the first waits. Scans leave summaries, and stop at a directory's last known first file. |
| Receipts were scanned for after a plain timeout, which added load to an overloaded cluster. | They use the same outage rule as winners. |

**Failed attempts.** A cache of scan results by path does not help losers that each name another path. The first version with summaries recorded
writes below a directory whose later blocks it had skipped, and could have named a deleted file's writer; `TestScanIgnoresTheFilesOfARemovedDirectory` covers that.

**Cost.** Up to 40 MiB of caches on an indexer or gateway, and 128 MiB more after an outage. The first scan for a path that never existed still reads the whole history.

**Tests.** `internal/server/indexer/history/winners_test.go`, and `TestLargeLoserNamesEveryWinner` in `test/failover`.

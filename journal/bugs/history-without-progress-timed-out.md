# A history without matches timed out on a healthy cluster

**Found by** independent testers (models) of the clients and of recorded histories.

**Symptom.** Python's `list_history` raised `unavailable` when a filter matched rarely, or when a follow started beyond the head.

**Cause.** The gateway sent nothing while it scanned or waited. The client saw a dead connection, and each retry started the scan again.

**Fix.** `progress=true`, which Python sends, adds a progress line between pages, and reports the head to a follow that waits for its first position. A follow that catches up always sends them.

**Rejected.** Sending the lines to every client: one that expects only changes would fail, and one that resumes at N+1 would get changes before its `from`.

**Cost.** One flush in each 100 ms of a scan.

**Tests.** `TestHistorySendsProgressOnRequest`, `python/tests/test_progress.py`.

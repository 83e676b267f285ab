# Python did not retry a long download

**Found by** an independent tester (a model) of the clients. A `read_file` that had received bytes for longer than `timeout` failed at the first closed connection.

**Cause.** Only uploads and whole items counted as progress.

**Fix.** A file's download progresses when it gets further than the earlier attempts.

**What remains.** A retry of a file, a listing or an archive downloads its first bytes again, because HTTP has no parameter that starts a listing after a path.
Behind a proxy that ends every response at a fixed size, such a call ends with `unavailable`.

**Cost.** One more copy of the content.

**Tests.** `test_download_that_outlasts_the_timeout_is_retried`; `test_known_issues.py` shows what remains for a listing and an archive.

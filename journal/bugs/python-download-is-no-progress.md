# Python did not retry a long download

**Found by** an independent tester (a model) of the clients. A `read_file` that had received bytes for longer than `timeout` failed at the first closed connection.

**Cause.** Only uploads and whole items counted as progress.

**Fix.** A file's download progresses when it gets further than the earlier attempts.

A retry still [downloaded the first bytes again](python-reads-restarted-at-their-first-byte.md).

**Cost.** One more copy of the content.

**Tests.** `test_download_that_outlasts_the_timeout_is_retried`.

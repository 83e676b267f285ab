# Streams and commands ignored their timeout while the indexers were down

**Found by** independent testers (models) of the clients and of the work tools.

**Symptom.** `cutlog archive --timeout 1s` and `POST /v1/archive` never ended if the indexers died during the transfer. With `Config.StreamTimeout`, neither did `ListHistory` and `ListFiles`.

**Cause.** The timeout covered the pages of a stream, but not the query for its position or the requests for content. Commands that work on whole trees made their other reads without any bound.

**Fix.** Every call of a stream has the timeout, which restarts while a response is arriving. `Config.ReadTimeout` extends it to all reads, and the commands set it from `--timeout`.
A wait for an unpublished position is split into several calls, so that it keeps its own, longer timeout.
The test showed that tag calls ended with a bare "context deadline exceeded"; their error names the sequencers.

**Cost.** A command fails after `--timeout` in an outage that it used to outlast.

**Tests.** `TestEveryCallEndsWhileItsNodesAreUnavailable` in `test/failover`, and `TestStreamTimeoutCoversEveryCall` in `internal/access/reader`.

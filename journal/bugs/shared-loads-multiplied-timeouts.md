# Reads of one item waited for each other's timeouts

**Found by** an independent tester (a model) of the clients.

**Symptom.** With the resolvers down, six requests for one change with `timeout=1s` failed one after another, instead of together.

**Cause.** A timeout began only once its request had the item's lock and a reservation. A file's timeout also assumed 5 MB/s.

**Fix.** One timeout covers the lock, the queue and the load. It restarts while the item's bytes arrive, or while the loads ahead of it advance. A load whose nodes are down releases its reservation to waiting loads, and retries. A small change reserves its real size, after it has arrived.

**Cost.** A large file must begin to arrive within the request's timeout plus 2 s, like any other.

**Tests.** `TestStalledLoadsDoNotAddUpTheirTimeouts`, `TestQueueThatAdvancesOutlastsTheTimeout`, `TestLoadInAnOutageReleasesItsReservation`.

# A former substitute kept `status` failing

**Symptom.** After the resolvers returned, an indexer that had substituted for them reported a long wait in `uncut_tails` until it restarted. It showed in about half of the runs.

**Cause.** Each resolver instance registered itself with the process's queue statistics, and nothing undid that. A stopped instance kept returning the age of its last uncut tail,
which is above 0 only if it stopped between a tail and its cut. The registration also kept its state, with every live file, in memory.

**Fix.** The service registers once, and asks its current instance, as its gauges already did. Unregistering at the stop would have worked too, but needs an order between two instances.
The only other watcher is the flusher's, which each boot replaces.

**Test.** `TestNothingWatchesAStoppedInstance` requires that a stopped instance is collected, which covers any further reference of this kind.

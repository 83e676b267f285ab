# A node that refused its directory was only "down"

**Found by** a model, while it fixed the checks of data directories.

**Symptom.** The cause was only in the log or on `/readyz`.

**Cause.** Such a node sends no heartbeat that the sequencers accept.

**Fix.** It sends the cause with the call `ReportFailure`, as a client of the current history. The sequencers use it only as text.

**Cost.** A failed start exits up to 3 s later while members are silent.

**Tests.** `TestStatusNamesWhyANodeRefusesItsDirectory`, `TestRemovedNodesDirectoryDoesNotKeepItsHostInTheOldHistory`.

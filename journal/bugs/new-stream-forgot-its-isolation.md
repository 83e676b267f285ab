# A new stream forgot that its node was isolated

**Found by** a rerun of the script for [isolated hosts](followers-stayed-on-an-isolated-host.md), on a loaded machine.

**Symptom.** In two of three runs, a follower stayed on the isolated gateway for 50 s, with neither changes nor an error.

**Cause** (from the code; the runs were not traced). Retries of a refusal share the process's budget. After 2 s without one, the node's stream ended, and the next reported progress until it had probed the leader again.

**Fix.** A stream that starts within 10 s of an isolation inherits it, until a page or a probe ends it.

**Test.** `TestIsolationOutlastsAPauseBetweenRequests`.

# The status missed a failed disk and a deleted data directory

**Found by** two independent testers (models), of operations and of public bug reports of other projects.

**Symptom.** While every write to an idle node's disk returned `EIO`, or after its data directory was deleted, `status` listed no problem
and `/readyz` returned 200. One more failure stopped the cluster.

**Cause.** The disk probe only logged its error. It also did not run while the role attempted flushes, even failing ones, and an indexer
only logged those.

**Fix.** A failed probe is part of the health until one succeeds, and a node that stores data is then not ready. Such a node exits within 2
s if its lock file leaves the directory, so that its supervisor starts it on an empty one. An indexer reports a failing flush.

**Tests.** `TestUnwritableOrDeletedDataDirectoryIsAProblem`, `TestFailingFlushIsAProblemWhileItLasts`.

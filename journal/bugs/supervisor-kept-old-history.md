# A supervisor kept to a discarded history

**Found by** an independent tester (a model) of operations.

**Symptom.** With a removed node's directory left through a new bootstrap, that node and all nodes added to its host never started.

**Cause.** The supervisor took its history from that directory for good. The node itself took its old removal as final.

**Fix.** When a majority of the voters has another history, the supervisor follows it, and the node reports its directory.

**Cost.** A removed node that is started polls the cluster once before it exits.

**Tests.** `TestRemovedNodesDirectoryDoesNotKeepItsHostInTheOldHistory`.

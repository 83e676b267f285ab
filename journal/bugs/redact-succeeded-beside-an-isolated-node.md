# `redact` exited 0 while an isolated node served the secret

**Found by** an independent tester (a model) of the connectors, who cut an indexer and a gateway off from the other nodes. It was a known issue.

**Effect.** `redact --force` printed `not purged` for both nodes and exited 0. The gateway still served the secret 30 s later.

**Cause.** The command took a node without a heartbeat for a stopped one. The leader cannot tell the two apart.

**Fix.** `redact` and `gc --now` follow `token revoke`. They wait 10 s for such a node, and then fail with `unavailable`, unless the cluster knows that it has stopped or the operator says so.
The error has the command with `--assume-stopped`. HTTP has `assume_stopped`, and the Go client `AssumeStopped`. A plain `gc` promises no purge, and still only names the node.

**Rejected.** A lease on reads would end the leak without an operator, but would also end all reads while the sequencers are down.

**Cost.** A script that redacts while a node is down now fails. A dead node that repair has replaced must be named each time, until the cluster has recorded it as stopped.

**Test.** `TestPurgeFailsUntilASilentNodeConfirmsOrIsDeclaredStopped`.

# `token revoke` exited 0 although no host recorded it

**Found by** an independent tester (a model) of the operator's procedures.

**Symptom.** With read-only credentials, as a container's secret is, only a log line reported the failure. A restore then made a revoked admin token valid again.

**Cause.** A node returned its write error as 503, which the command takes for a node that is starting.

**Fix.** The node responds with 507. The command exits 1 with the remedy if some host failed and none succeeded, and warns if only some failed.
An admin token that has revoked itself gets that response too, in place of 401. The command also asks its configured gateway, because it may reach no node's own address.

**Cost.** One more connection.

**Test.** `TestRevokeFailsIfNoHostRecordsIt`.

# A failed refresh dropped valid S3 credentials

**Found by** an independent tester (a model) of external services.

**Symptom.** One request that read `~/.aws/credentials` during a rewrite switched the node to the machine's role for hours, and checkpoints failed with 403.
A 429 from the role's endpoint at the early refresh failed every request, although the cached credentials were valid.

**Cause.** The chain fell through to the next source on any error, stayed with the role until it expired, and kept no last value.

**Fix.** Each source keeps its last credentials, and returns them after an error until they expire. Only the absence of the file ends the file's.
The chain selects the source for each request, so a node that started during the rewrite leaves the role as soon as the file is valid.

**Cost.** A node on a role tries to open two files for each request. Keys that are removed from a file that still exists stay in use until a restart.

**Tests.** `TestRoleServesOnlyWhileTheCredentialsFileIsAbsent`, `TestFailedRefreshKeepsTheRoleUntilItExpires`.

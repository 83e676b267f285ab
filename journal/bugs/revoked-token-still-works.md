# `token revoke` exited 0, and the token still worked

**Found by** independent testers (models) of the operator's procedures and of the documented limits: after a mistyped ID, for good; for the caller's own token, for a moment; on an isolated host, for as long as the partition lasted.

**Cause.** Any 16 hex digits were an ID, and the cluster has no list of tokens, since they can be signed offline. The leader waits only for the nodes that it reaches, and a caller that revokes itself loses that response.

**Fix.** New IDs have four check digits; an ID without them gets a warning. After the commit, the command sends the revocation to every node itself, and exits 1 with the names of those that neither confirm it nor are known to be stopped or healthy.
A lease, after which an isolated node refuses all tokens, was rejected: reads at `latest` and acknowledgements are promised without sequencers.

**What remains.** See [the nodes that it takes for stopped](revoke-takes-a-running-node-for-stopped.md).

**Cost.** One connection to each node for each revocation, and 15 s if one is silent. Exit code 1 while a host is powered off, although the revocation is committed.

**Tests.** `TestRevokeReportsWhatItCannotConfirm`, `TestRevokeReachesANodeThatIsCutOffFromTheOthers`. The first also covers `ca.pem`, which was written with mode 0600 although clients need it.

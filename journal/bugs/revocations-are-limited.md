# After 10,000 revocations no token could be revoked

**Found by** an independent tester (a model) of the operator's procedures. `token revoke` fails with `limit_exceeded`, also in a new history, and no page stated the limit.

**Cause.** Tokens never expire, every view carries all revoked IDs, and the hosts' records pass them to the next history.

**Fix.** The limit stays, because it bounds the view. But a node also refuses every token that its host's record lists, and that record has no limit.
The error and [the manual](../../docs/security.md#limits) now say to add the file on every host, and to restart the hosts in turn.

**Rejected.** A larger limit only postpones it. Not recording the tokens that a history binds would make a restore accept them again.
The command could write the hosts' records itself, but its exit code 0 would then not cover a host that is later installed from older credentials.

**Cost.** A rolling restart for each batch of further revocations. Each heartbeat carried all recorded IDs that the view lacked: with 10,000 of them on every node, a start on an overloaded machine did not finish in 3 minutes. It now carries 500 (`TestHeartbeatsReportRecordedRevocationsInBatches`); that start was not repeated.

**Test.** `TestTokenBeyondTheRevocationLimitIsRevokedOnTheHosts`.

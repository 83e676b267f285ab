# After 10,000 revocations no token can be revoked (open)

**Found by** an independent tester (a model) of the operator's procedures. `token revoke` fails with `limit_exceeded`, also in a new history, and no page stated the limit.

**Cause.** Tokens never expire, every view carries all revoked IDs, and the hosts' records pass them to the next history.

**Not fixed.** A larger limit only postpones it. Not recording the tokens that a history binds would make a restore accept them again. A fix needs expiry, or the list outside the view.

**Test**, as an expected failure: `TestKnownIssueRevocationsAreLimited`.

# A revoked token was valid again in a new history

**Found by** an independent tester (a model) of operations.

**Symptom.** A host that was down at `token revoke` accepted that offline admin token after the next bootstrap, and created admin tokens for it.

**Cause.** A new history took the revocations that its first leader's host had recorded, and no others.

**Fix.** Each node's heartbeat lists the recorded revocations that its view lacks. A new leader commits them before it confirms any node's view, and so before any token is accepted.
It adds those of a node that starts later. That also returns the revocations that a restored copy lacks.

**Cost.** None once the view has them.

**Test.** `TestRevocationsThatAnyHostRecordsJoinTheView`.

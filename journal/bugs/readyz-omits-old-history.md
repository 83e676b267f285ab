# With TLS, `/readyz` did not name an old history

**Found by** an independent tester (a model) of operations.

**Symptom.** A node that kept its directory through a new bootstrap said only "not ready", even to an admin.

**Cause.** Details need a token, and a node accepts none until it has the current revocations. Such a node never gets them.

**Fix.** A correctly signed token that the node does not know to be revoked gets one fixed sentence, with the cause and the remedy.

**Cost.** A token that was revoked after the node left its history learns that sentence too.

**Test.** `TestReadinessWithTLSNamesAnOldHistory`.

# `restore` kept a deferred deletion

**Found by** an independent tester (a model) of the checkout fixes.

**Symptom.** At a position before a locally deleted file existed, `changes` printed nothing and `restore .` did nothing. The deletion returned with the next sync, and was saved.

**Cause.** Only `sync` read the `deletions` bucket.

**Fix.** A scan names each entry, and `restore` discards those at or below its paths.

**Test.** `TestRestoreDiscardsADeferredDeletion`.

# Tokens of the first two releases survive a restore

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A token that a cluster of e4d9ce4 or 1a5332c had created still saved after an upgrade and a restore from the archive. The manual said that the old cluster's tokens end there.

**Cause.** Those releases signed every token with the cluster key, as offline tokens still are, and stored no list of them.

**Not fixed.** Nothing distinguishes such a token from that release's `admin.token`, which must stay valid for the restore. The manual now says to revoke them.

# A replaced `.cutlog` was trusted after the root's attribute was removed

**Found by** a developer (a model) during [an earlier fix](replaced-state-trusted-without-attributes.md); it was a known issue.

**Symptom.** After `.cutlog` alone was restored and `user.cutlog.generation` was removed, `save` published the differences as edits.

**Cause.** A missing attribute was taken for a copy of the whole checkout by a tool that drops attributes.

**Fix.** Each commit records the root's identity and the inode and timestamps of `state.db` in `.cutlog/stamp`. Without the attribute, the state counts as replaced if the root is the same and `state.db` is not. A whole copy has another root.

**Rejected.** Writing the copy in the cache directory on every file system would leave one file for each checkout that was ever made.

**Limit.** A `.cutlog` from another root, in a directory without the attribute, is exactly what `cp -R checkout/. directory` leaves, with the differences as unsaved edits. No fact separates the two, so it is trusted.

**Cost.** One more small write for each commit. If the attribute is removed and `state.db` is also touched, as by `chmod -R`, `save` refuses edits until `.cutlog/generation` is deleted.

**Tests.** `TestReplacedStateIsRefusedAfterItsAttributeIsRemoved`, `TestOwnStateIsTrustedWithoutItsAttribute`.

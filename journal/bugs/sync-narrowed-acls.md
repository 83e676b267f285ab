# `sync` narrowed ACLs

**Found by** an independent tester (a model) of the checkout fixes.

**Symptom.** A second user's sync cleared the mask of each replaced file, which locked the first user out. In a user namespace, mode 0644 became 0600 if the ACL named an unmapped user.

**Cause.** After a failed `chown` the group bits were reduced, and with an ACL those are the mask. After a failed copy of the ACL, only the owner's bits were kept.

**Fix.** A changed group restricts only the owning group's entry. An ACL that cannot be set is reduced to the permission bits that give nobody new access.

**Cost.** None. The named entries of such an ACL are still lost.

**Test.** `TestCopyACLKeepsTheMaskIfTheGroupChanges`, `TestCopyACLWithAnUnmappedUserKeepsTheCommonPermissions`.

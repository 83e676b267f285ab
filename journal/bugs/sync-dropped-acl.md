# `sync` dropped ACLs

**Found by** a developer (a model) during earlier checkout fixes; it was a known issue.

**Symptom.** A replaced file lost its POSIX ACL, and the mask became the group's permissions. A new file did not get its directory's default ACL.

**Cause.** Both are created in the staging directory and renamed.

**Fix.** `sync` and `restore` copy the replaced file's ACL, or apply the directory's default one. If the copy fails, the file stays private. The ACLs of NFSv4 and macOS were not tried.

**Cost.** A few system calls for each written file.

**Test.** `TestSyncAndRestoreKeepTheACLOfAReplacedFile`, `TestNewFileInheritsTheDefaultACLOfItsDirectory`.

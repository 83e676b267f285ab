# A sync reset permissions and owners

**Found by** an independent tester (a model) of the work tools.

**Symptom.** A merged file of mode 0600 got mode 0644. After one sync by root, each sync of the owner exited with 1 and did not name its conflicts.

**Cause.** Staged files and state directories got the defaults of the process. The owner's sweep then failed in root's directory.

**Fix.** A replacement, also by `restore`, takes the permissions and owner of the old file. What root creates gets the owner of its directory. A sweep skips a directory that it may not change. ACLs and extended attributes are not copied.

**Cost.** Two more system calls for each replaced file.

**Test.** `TestSyncAndRestoreKeepPermissions`, and as root `TestSyncByRootLeavesEveryFileToTheOwnerOfTheCheckout`.

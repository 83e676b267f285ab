# A migrated sync left a false deletion

**Found by** an independent tester (a model) of the checkout fixes.

**Symptom.** A sync of format version 2 was killed after it had replaced a file by a directory. After the upgrade, a sync back left the file absent, as a local deletion.

**Cause.** The recovery inferred a finished deletion only from an absent path.

**Fix.** A directory at the path of a file to delete is evidence too.

**Test.** `TestRecoveryWithoutIntentsRecordsAFileThatBecameADirectory`.

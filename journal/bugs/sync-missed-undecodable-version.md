# A sync missed an undecodable version

**Found by** an independent tester (a model) of known limits.

**Symptom.** A version that does not decode declared the hash of the checkout's file. `sync` exited with 0, while every other reader failed.

**Cause.** A target with the hash of its base was not read.

**Fix.** A new version is always read. If it does not decode, every sync names it and exits with 1, until `save PATH` has replaced it with the local file.

**Cost.** A file that changed and changed back is transferred.

**Test.** `TestSaveRepairsANamedFileThatDeclaresTheLocalHash`. It and `TestSyncKeepsALocalEditWhoseBaseAndRuleFilesDoNotDecode` had required the exit code 0.

# A sync deleted the working directory

**Found by** an independent tester (a model).

**Symptom.** A sync inside a directory whose only file was renamed left the shell in a deleted directory.

**Cause.** Empty directories were pruned between the deletions and the writes.

**Fix.** They are pruned after the writes, and the working directory stays.

**Cost.** An emptied working directory remains.

**Test.** `TestSyncKeepsTheWorkingDirectory`.

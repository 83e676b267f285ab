# `checkout` failed without hard links

**Found by** a developer (a model), with checkouts on exFAT and an rclone mount.

**Symptom.** `checkout` failed with an error from `linkat`.

**Cause.** New files are staged, and without an exclusive rename they are linked into the tree.

**Fix.** The first sync renames a file if the link fails and its path is absent. A later sync names the missing feature, because a rename could replace a file that the user has just created.

**Cost.** None.

**Test.** `TestOnlyTheFirstSyncCreatesFilesWithoutHardLinks`.

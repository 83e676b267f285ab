# A replaced `.cutlog` was trusted without extended attributes

**Found by** a developer (a model) during earlier checkout fixes; it was a known issue.

**Symptom.** After `.cutlog` alone was restored, `save` published the differences as edits.

**Cause.** The only copy of the generation outside `.cutlog` was an extended attribute.

**Fix.** Where those are unsupported, the copy is a file in the user's cache directory. It names the root's inode, birth time and file handle, so a new directory at the same path is trusted. Comparing the ctime of a state file was rejected: `chmod -R` or a killed commit would refuse real edits. If the copy is deleted too, nothing tells a restored state from edits.

**Cost.** One small file for each checkout path on such a file system.

**Test.** As root, `TestReplacedStateIsRefusedWithoutExtendedAttributes`.

# A file that was deleted during a killed sync came back

It was a known issue of the first checkout's [renames of whole directories](../checkout-cpu.md).

**Symptom.** A sync renames a new file or directory into the tree, and is killed before it logs that. The user deletes the file, and the next sync writes it again.

**Cause.** The recovery took a file that is neither staged nor in the tree for one that was deleted from the staging directory. Single files of any sync had the same window.

**Fix.** Each sync logs its new staged files before the first rename. If one of them is then at neither path, it gets its base and the conflict `deleted_locally`. A recovery logs the staged files that it discards, so a second kill makes no conflicts of them.

**Rejected.** Logging the rename before it happens. A file that was deleted from the staging directory would then be saved as a deletion.

**Cost.** One `lstat` for each new file of a later sync.

**Test.** `TestDeletionBeforeTheLogOfARenameIsAConflict`.

# A failed sync blocked its checkout

**Found by** an independent tester (a model) of the work tools.

**Symptom.** After a sync to a position that did not fit the disk, or had a path of 2,000 components, every command failed, also after a revert.

**Cause.** Each sync first finished the interrupted one. Cursors and the scan held a descriptor for each component, and the flush did so in 64 goroutines.

**Fix.** The recovery settles the intents and marks the moved records as unaligned, after which any target works. A sync that fails before its first intent leaves no trace, and frees its staged files. A cursor keeps 16 directories open, the scan does not recurse, and the flush has one cursor.

Random kills found two flaws in the first version. Records that were about to be deleted stopped the pruning, which left empty directories in 3 of 20 runs. And in 2 of 150, a new file removed the directory of a submodule that a later batch was to delete, which passed for the user's deletion.

**Cost.** A resumed sync lists the interrupted difference once more.

**Test.** `TestSyncWhoseTargetDoesNotFitCanBeAbandoned`, `TestDeepPathsNeedFewDescriptors`, `TestInterruptedSyncOfVersion2ResumesInBothDirections`. `TestKilledSyncsWithDifferentTargetsLeaveNoFalseEdit` guards the new recovery.

# A failed sync blocked its checkout

**Found by** an independent tester (a model) of the work tools.

**Symptom.** After a sync to a position that did not fit the disk, or had a path of 2,000 components, every command failed, also after a revert.

**Cause.** Each sync first finished the interrupted one. Cursors and the scan held a descriptor for each component, and the flush did so in 64 goroutines.

**Fix.** The recovery settles the intents and marks the moved records as unaligned, after which any target works. A sync that fails before its first intent leaves no trace, and frees its staged files. A cursor keeps 16 directories open, the scan does not recurse, and the flush has one cursor.

**Cost.** A resumed sync lists the interrupted difference once more.

**Test.** `TestSyncWhoseTargetDoesNotFitCanBeAbandoned`, `TestDeepPathsNeedFewDescriptors`, `TestInterruptedSyncOfVersion2ResumesInBothDirections`. `TestKilledSyncsWithDifferentTargetsLeaveNoFalseEdit` guards the new recovery.

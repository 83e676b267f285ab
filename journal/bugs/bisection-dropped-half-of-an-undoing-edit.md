# A bisection dropped an undoing edit, or half of it

**Found by** an independent tester (a model) of the fix that preserves undoing edits.

**Symptom.** An unsaved file got no preserved copy if an earlier position ignored its path. And after an unsaved rename back to an old name, `sync --at` and `sync`, `save` published only the deletion: the store had the file under neither name.

**Cause.** The copy was skipped for every ignored file, although the checkout had recorded this one as an edit. A deletion travels with a sync, but the other half of the rename went to `.cutlog/preserved`, where `save` did not look.

**Fix.** A path that is recorded as newly ignored, or that has a conflict, is preserved. `save` refuses a deletion whose content is that of a preserved copy of another, absent path.

**Not covered.** If the renamed file was also edited, `save` only warns of the preserved copy.

**Cost.** A save with deletions reads the preserved copies.

**Tests.** `TestSyncPreservesAnUndoingEditThatAnEarlierRuleIgnores`, `TestSaveRefusesHalfOfARenameWhoseTargetASyncPreserved`.

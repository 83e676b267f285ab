# `--resolved` covered conflicts that nobody had seen

**Found by** an independent tester (a model) of mounts, checkouts and reverts. The cases of an expired save and of a rename were found by reading.

**Symptom.** `save --rebase --resolved .` was killed after its sync. The same command then published that sync's markers. It also resolved an `outcome_expired` conflict that it had just created, and discarded an unreported `renamed_in_store`.

**Cause.** `--resolved` selected by path alone.

**Fix.** It covers only conflicts that a sync or a refused save has printed. A save records that after its output, as a value in the bucket `unreported`, so the next sync still reports the conflict.

**Wrong first version.** The sync of a rebase listed such a conflict again, and stopped although the user had resolved it. Both now use one filter.

**Cost.** After a killed sync, the first `save --resolved` is refused, even if `changes` has shown the conflict.

**Test.** `TestResolvedCoversOnlyPrintedConflicts`, `TestExpiredSaveDoesNotUndoItsRevert`.

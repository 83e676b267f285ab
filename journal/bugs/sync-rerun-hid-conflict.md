# The rerun of a killed sync hid a conflict

**Found by** an independent tester (a model) of the work tools.

**Symptom.** A sync was stopped after it had written markers. The rerun exited with 0, and neither run named the file.

**Cause.** The list of conflicts to print existed only in the process that found them.

**Fix.** The transaction that records a conflict also marks it as unreported. The mark is removed after the message is printed, so a kill can repeat a report but not lose it.

**Cost.** A sync with conflicts opens the state twice.

**Test.** `TestKilledSyncLosesNoConflictAndNoUpdateWithoutItsStagingDirectory`.

# On overlayfs, the expiry deleted a file that was still mapped

**Found by** an independent tester (a model) of the checkout fixes.

**Symptom.** If a sweep was killed after the reference probe, an invisible process's first write after 24 hours was lost.

**Cause.** The probe reports a reference once, and the file then expired like any retained one.

**Fix.** On overlayfs, an expired retained file is preserved.

**Cost.** Such a kill can leave an unedited file in `.cutlog/preserved`.

**Test.** `TestKillAfterTheReferenceProbeLosesNoWriteAfterTheRetention`.

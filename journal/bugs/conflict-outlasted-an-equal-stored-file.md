# A conflict outlasted a sync to an equal file

**Found by** an independent tester (a model) of the checkout fixes.

**Symptom.** The store deleted an edited file, and later got one with the local content. After that sync, the next edit was refused as "deleted in the store". A binary conflict stayed too.

**Cause.** Only a scan ended the conflict of a file that equaled its base, and none ran before the edit. The label that follows a moved file stayed as well.

**Fix.** A sync that finds the local file equal to its target deletes the conflict and that label, in the transaction that sets the base.

**Cost.** A few state lookups for each such file.

**Test.** `TestSyncToAnEqualFileEndsItsConflict`.

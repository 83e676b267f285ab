# A checkout could not resume after a short write

**Found by** an independent tester (a model) that followed public bug reports of other projects.

**Symptom.** If the disk filled up during the first write of `state.db`, the next `checkout` refused the file as damaged.

**Cause.** bbolt initializes only an empty file.

**Fix.** A file below bbolt's initial four pages is deleted, if the directory has no other file and no `origin`.

**Cost.** None.

**Test.** `TestCheckoutResumesAfterAShortFirstWriteOfItsState`.

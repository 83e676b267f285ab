# `save` split a move over withheld files

**Found by** an independent tester (a model) of the checkout fixes.

**Symptom.** After `rm -r public; mv static public`, with `public` withheld, `save` stored only the deletions.

**Cause.** A withheld file was a possible target only if its name was new, or its content had changed to that of a record.

**Fix.** It also is one if its signature changes while a tracked file with its name or content is missing. The directory's identity was rejected as the test: every clean build changes it, and would block unrelated deletions.

**Cost.** A scan that finds a rewritten withheld file makes one more `lstat` for each tracked file.

**Test.** `TestSaveRefusesAMoveOverWithheldFilesOfTheSameNames`.

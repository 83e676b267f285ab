# A plain import completed a `--replace` without its deletions

**Found by** an independent tester (a model) of import.

**Symptom.** If a killed `--replace` had only deletions and creations left, a plain import reported success, and kept the files that were yet to be deleted. The next export committed them.
The same held for a later commit, and for a directory.

**Cause.** The start record did not say that the import had `--replace`, so [the refusal](resumed-replace-skipped-deletions.md) inferred it from a remaining overwrite.

**Fix.** The start record has the flag. While a change of such an import remains, a plain import that would complete it refuses the older surplus files.
Deleting them was rejected again: a plain import removes no unmerged work. The inference stays for records without the flag.

**Cost.** That plain import reads the history since the interruption once more. The user repeats it with `--replace`.

**Tests.** `TestPlainImportDoesNotSkipTheDeletionsOfAnInterruptedReplace`, `TestPlainImportKeepsFilesAfterAnInterruptedReplaceIsReverted`.

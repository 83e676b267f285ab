# A resumed import conflicted on a file that it had saved

Found by seed 8 of the import model.

**Symptom.** An import was interrupted after its change. The advised command, run in a shallower clone, exited with 3.

**Cause.** A resumed import plans again from its start. The clone lacked the earlier imports which showed that upstream had had and lost an undone change, so the plan had a conflict. It was in a file that the first run had saved, and that no resumed run touches.

**Fix.** Such conflicts are dropped. One in a file that is still to be saved stays, and its error names `--on-conflict`.

**Test.** `TestImportIsResumedFromACloneWithLessEvidence`.

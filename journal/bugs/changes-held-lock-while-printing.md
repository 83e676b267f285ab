# `changes` held the lock while it printed

**Found by** an independent tester (a model) that followed public bug reports of other projects.

**Symptom.** A `save` in a loop over the output of `changes` timed out on the lock, once the output exceeded the pipe.

**Cause.** The state was closed after the output.

**Fix.** `changes`, `save`, `restore` and `sync` close it before they print their results.

**Cost.** None.

**Test.** `TestSaveRunsWhileTheOutputOfChangesIsUnread`.

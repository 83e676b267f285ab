# `save` below a replaced file advises a sync that does not help

**Found by** an independent tester (a model) of checkouts and tools.

**Symptom.** A directory replaced the tracked file `x`. `save x/new` loses with `path_collision`, and advises `sync`, each time. `save x` works.

**Cause.** The selection leaves out the deletion of `x`, and the advice assumes another agent's change.

**Fix.** A selected new file takes the deletion of a tracked file above it into the change, as `git add` does.

**Cost.** None.

**Test.** `TestSaveOfAPathDeletesTheFileThatItsDirectoryReplaced`.

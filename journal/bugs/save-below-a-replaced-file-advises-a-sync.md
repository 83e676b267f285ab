# `save` below a replaced file advises a sync that does not help

**Found by** an independent tester (a model) of checkouts and tools.

**Symptom.** A directory replaced the tracked file `x`. `save x/new` loses with `path_collision`, and advises `sync`, each time. `save x` works.

**Cause.** The selection leaves out the deletion of `x`, and the advice assumes another agent's change.

**Fix.** `save` refuses before it sends anything, and prints the command that also selects `x`.

**Failed attempt.** Adding the deletion of `x` by itself, as `git add` does. A tester (a model) moved `x` to `x/main.sh`, and `save x/README` then silently published half of that move.

**Cost.** None.

**Test.** `TestSaveBelowAReplacedFileAdvisesItsDirectory`.

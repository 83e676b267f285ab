# A repeated `node remove` failed after its drain

**Found by** an independent tester (a model) of the documented promises.

**Symptom.** The help says to run the command again to wait. If the drain had finished, that exited 1 with `not_found`.

**Cause.** The leader has one error code for a removed node and an unknown name.

**Fix.** After that error the command fetches the committed view, and succeeds if it marks the node as removed.

**Test.** The test of a blocked drain in test/failover/removal_test.go repeats the command, and tries an unknown name.

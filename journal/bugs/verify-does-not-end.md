# `cutlog verify` did not end

**Found by** an independent tester (a model) of the documented limits. It ran for minutes on a change with 100,000 path collisions, and for ever without indexers.

**Cause.** It scanned all files for each collision, and had no timeout.

**Fix.** One scan for each change, and then binary searches. `--timeout` bounds each wait for the cluster.

**Cost.** None.

**Tests.** `TestLargestChangeOfCollisionsIsChecked`, `TestVerifyEndsWithoutIndexers`.

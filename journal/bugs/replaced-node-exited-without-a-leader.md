# A replaced node exited if there was no leader

**Found by** the [check of the promises](../promise-verdicts.md), defect 6.

**Symptom.** A replaced node returned while a second zone was down, and exited after 30 s. `cutlog dev` never started it again, so the spare was not replenished.

**Cause.** `rejoinCluster` treated the timeout of its request as final.

**Fix.** After `unavailable` the process restarts itself, as it does after a rejoin, and keeps its data. The test of the promises no longer restarts such nodes.

**First attempt.** Repeating the request without a limit. The node would then never read the cluster file or poll its peers again, so it would miss a move of the sequencers, or a restore. A start does both.

**Cost.** One restart every 30 s during the outage.

**Test.** `TestReplacedNodeRestartsWhileThereIsNoLeader`.

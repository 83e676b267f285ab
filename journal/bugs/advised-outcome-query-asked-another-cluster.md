# The query that a timed-out `put` advised asked another cluster

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** `put --server B` timed out and printed `cutlog outcome cli 1 --epoch 1`. Run as printed, that asked the default cluster, which had a change with the same numbers, and said "applied" for a change that lost.

**Cause.** The advice dropped `--server`, `--ca-file` and `--token-file`. `revert` had got them in its own advice, by code of its own.

**Fix.** `formatConnectionFlags` serves both commands, the `show` that `revert` advises, and the `export`, `diff`, `rm` and `revert` that a refused import or export advises.

**Cost.** None.

**Tests.** `TestTimedOutPutAdvisesAQueryWithItsEpoch`, `TestRefusedImportAdvisesCommandsWithItsConnectionFlags`.

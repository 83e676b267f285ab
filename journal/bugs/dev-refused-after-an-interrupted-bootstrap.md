# `cutlog dev` refused to start after an interrupted bootstrap

**Found by** an independent tester (a model) of backups, restores and upgrades.

**Symptom.** After a kill between the bootstrap and the write of `cluster.toml`, every run failed with `sequencer-1 is not empty`.

**Cause.** Nothing told those directories from the ones of a cluster whose file was lost.

**Fix.** Once it has found the voters' directories empty, `dev` writes `cluster.toml.pending`, bootstraps, and renames that file. No node starts before the rename.
A run that finds only the pending file empties the voters that it lists, except one with a `node.lock` or `node.state`, and begins again.

**Rejected.** A bootstrap in a temporary directory: its renames would fail on voters' directories that exist, such as mount points.

**Cost.** One more write of the cluster file for a new cluster.

**Tests.** `TestDevRepeatsAnInterruptedBootstrap`, and two that check what it must keep.

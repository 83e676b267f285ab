# A power loss emptied the cluster file, the keys and the token

**Found by** an independent tester (a model) of operations.

**Symptom.** `cutlog dev` created a cluster and applied a save, and the power failed within about 30 s. `cluster.toml`, the keys and
`admin.token` were then empty, and the cluster never started again.

**Cause.** They were written with `os.WriteFile`, which does not flush. `cluster init` and `add-host` did the same, and each start of `dev`
truncated the cluster file and the cluster key again. The parents of new data directories were not flushed either.

**Fix.** Package `durable` writes a temporary file, flushes it, renames it and flushes the directory. It also flushes the parent of each
directory that it creates.

**Cost.** Two flushes for each file.

**Tests.** `TestContentAndEveryNewNameAreFlushed`, `TestFailedFlushKeepsTheOldContent`, `TestClusterFilesAreNotWrittenInPlace`.

# A restore published saves whose bases it had discarded

**Found by** an independent tester (a model) of restores.

**Symptom.** A log server was copied after the sequencers. After the restore, one of its records applied a delta to another change than its base, and the file was unreadable.

**Cause.** Records without a position were kept unless some node showed a later commit. The documented declaration emptied `node.witness`, which held that evidence. A log server that started late showed none either.

**Fix.** Keeping them needs evidence. Each log server that may hold one must report a commit point that the sequencers include, and a copy must have stored it at a clean stop.
The declaration appends to the file, so the point survives. If an acknowledged save may be among the records, the leader waits for absent log servers.

Always dropping the records is simpler, but a copy of a stopped cluster would lose acknowledged saves.

**Limit.** A log server learns commit points from the responses to its heartbeats. If it accepted a save on a later base and stopped before any such response, its copy passed. [A later fix](restore-trusted-a-lagging-commit-point.md) reads the bases.

**Cost.** Copies of running or killed log servers, and those from before cluster version 4, lose their saves without a position.

**Tests.** `TestRestoreKeepsUncutRecordsOnlyFromCopiesThatAreNoNewer`, `TestRestoreWaitsForAnAbsentLogServerOnlyWithUncutRecords`, `TestDeclaredRestoreKeepsTheFinalCommitPoint`,
`TestRestoreOfAStoppedClusterPublishesItsDurableSaves`.

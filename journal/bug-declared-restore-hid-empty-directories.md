# Declaring a restore made empty log servers count as copies

**Found by** an independent tester (a model) of restores, by reading.

**Symptom.** A restore waits if no log server of a shard has data. If the restore was declared on their empty directories, or after they had started empty, it deleted the shard's positions instead.

**Cause.** The declaration creates or extends `node.witness`, and any such file meant a copy.

**Fix.** A directory without a valid witness, a history ID or a store is empty. And the restore waits if records are missing and every server of the shard is empty, or stopped without having seen a commit.
The survey forgets a server's response when it restarts, because it may have been given its copy.

Keeping the stored origin "empty" through a declaration was rejected: a node can store data before its first confirmation, and voters that all count as empty begin no restore.

**Limit.** A log server that started empty and was killed looks like a copy of a running one (`TestKnownIssueKilledEmptyLogServersCountAsCopies`).

**Tests.** `TestDeclaredRestoreLeavesAnEmptyDirectoryEmpty`, `TestRestoreDeletesNothingForLogServersThatOnlyStartedEmpty`.

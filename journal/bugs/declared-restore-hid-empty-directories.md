# Declaring a restore made empty log servers count as copies

**Found by** an independent tester (a model) of restores, by reading.

**Symptom.** A restore waits if no log server of a shard has data. If the restore was declared on their empty directories, or after they had started empty, it deleted the shard's positions instead.

**Cause.** The declaration creates or extends `node.witness`, and any such file meant a copy.

**Fix.** A directory without a valid witness, a history ID or a store is empty. And the restore waits if records are missing and every server of the shard is empty, or stopped without having seen a commit.
The survey forgets a server's response when it restarts, because it may have been given its copy.

Keeping the stored origin "empty" through a declaration was rejected: a node can store data before its first confirmation, and voters that all count as empty begin no restore.

**Second fix.** A log server that started empty and was killed still looked like a copy of a running one. Its witness file has the origin "empty", which a confirmation replaces with a flush.
So a copy of such a file counts as final, as after a clean stop. The restore still asks those servers for their records, and waits only if some are missing.
Reading the code showed a race with the same effect: the survey counted a response that preceded the sender's first heartbeat, and so its origin. It now ignores that response.

Waiting whenever a shard's stores are empty was rejected: copies that precede a shard's first record are empty too, and restore without help.

**Tests.** `TestDeclaredRestoreWaitsForLogServersThatStartedEmptyAndWereKilled`, `TestDeclaredRestoreOfAKilledNodeIsFinalOnlyIfItWasEmpty`, `TestRestoreIgnoresTailsThatPrecedeTheFirstHeartbeat`,
`TestDeclaredRestoreLeavesAnEmptyDirectoryEmpty`, `TestRestoreDeletesNothingForLogServersThatOnlyStartedEmpty`. The simulator has no witness files.

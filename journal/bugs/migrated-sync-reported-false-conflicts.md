# A migrated, interrupted sync reported false conflicts

**Found by** an independent tester (a model), with random kills across an upgrade.

**Symptom.** A sync of f23ab09 was killed, and the user edited a file that it had replaced. After the upgrade, the next sync reported that file as not mergeable, in 4 of 75 rounds.

**Cause.** Recovery requires a line in `staging/installed`, because an absent staged file may have been deleted. Format version 2 has no such log.

**Fix.** The migration writes the log from `displaced/`, which holds the old file of each finished replacement. Trusting every absent staged file was rejected: with an emptied staging directory, the next save would revert another agent's change. A replaced symlink leaves no such file, so its edit is still a conflict.

The same kills showed an empty directory where an incomplete file had been preserved. Recovery prunes it.

**Cost.** The migration lists `displaced/` once.

**Test.** `TestMigrationRecognizesAnInstalledFileThatWasEditedSince`, `TestRecoveryWithoutIntentsPrunesTheDirectoryOfAnIncompleteFile`.

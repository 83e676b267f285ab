# The wait for replaced log servers did not name the override

**Found by** an independent tester (a model) of backups, restores and upgrades.

**Symptom.** After the steps of [Replaced log servers](../../docs/restore-copies.md#missing-changes), `status` gave the same instruction again.

**Cause.** Sequencers that are copied last have cuts of records that no copy holds. Only `override-gate` ends that wait, and this message, unlike the others of a restore, did not say so.

**Fix.** It names the override and what that deletes, for the case that no copy has the records.

**Cost.** None.

**Tests.** An assertion in `restore_spares_test.go` of the package `sequencing`.

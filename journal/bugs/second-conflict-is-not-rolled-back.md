# An import's second conflict was not rolled back

**Found by** an independent tester (a model) of import.

**Symptom.** If the import after a rolled-back one lost a conflict too, it stayed partial, and wrongly said that another import overlapped it.

**Cause.** No record ended a rolled-back attempt. For a directory, the restored versions also counted as work that no commit holds.

**Fix.** A rollback adds a record. The overlap check and `findRollbackGuard` both skip such attempts, so a concurrent import still guards against the one attempt that can roll back.
Ignoring every attempt of which nothing remains was rejected: one that has saved nothing yet may be running.

**Cost.** One tag for each rollback. A process that dies between the rollback and its record counts as interrupted.

**Tests.** `TestEachImportThatLosesAConflictIsRolledBack`, `TestImportInvalidatesTheRollbackOfAnImportThatFollowsARolledBackOne`.

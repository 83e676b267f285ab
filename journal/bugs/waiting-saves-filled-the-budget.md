# Waiting saves filled the budget with memory that they did not use

**Found by** a review of the gateway (by a model).

**Symptom.** 64 saves of 1 MiB that waited for log servers or for a predecessor kept further saves out of the gateway.

**Cause.** A save kept the reservation for its body, although only its compressed record remained.

**Fix.** The reservation shrinks to twice the record once that is encoded. Incompressible records can still fill the budget; those that wait for a predecessor then get `sequence_gap`.

**Failed attempt.** Shrinking alone changed nothing: a large record kept a buffer as large as its content. One that fills at most a quarter of it is now copied.

**Cost.** That copy.

**Tests.** `TestWaitingSavesReserveOnlyTheirRecords`.

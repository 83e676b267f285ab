# A replaced machine ran unnoticed beside its replacement

**Found by** an independent tester (a model) of operations.

**Symptom.** `status` exited 0 while the new log server was empty, and new segments named the boot of a process that no writer reached.

**Cause.** The sequencers believed the last heartbeat of a node ID.

**Fix.** A heartbeat with an earlier boot ID marks the node as duplicated, which is a problem and stalls the drains that rely on it. The process that receives no messages is ignored.

**Cost.** None known.

**Tests.** `TestDuplicateProcessIsProblemUntilItStops`, `TestRestartedProcessIsNoDuplicate`.

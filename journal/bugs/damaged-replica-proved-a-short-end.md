# A damaged replica proved a short end

**Found by** an independent tester (a model) of the write path's fixes.

**Symptom.** 8,300 acknowledged saves without a position were lost with a clean status, although one disk held them all. That server was down, the second lagged, and one block of the third was damaged. f23ab09 waited.

**Cause.** [An earlier fix](damage-at-the-cut-blocked-recovery.md) rewinds an open segment if the hash at its cut is unreadable. It had a restarted replica in mind, but that hash also leaves the memory of a running one after 8,192 records.
That replica then responded to a seal with the short tail and a matching boot ID.

**Fix.** After such a rewind the replica counts as restarted: in a recovery, in the check of a forced removal during one, and in what it may copy from a single peer.

**Rejected.** Responding with boot ID 0, after which the replica accepts no fill. Treating every rewind so, which would let a broken writer block a recovery while one replica is down.

**Cost.** That agent's open waits for the third replica.

**Tests.** `TestReplicaThatDamageRewindsCountsAsRestarted`, `TestReplicaThatDroppedRecordsProvesNoEnd`.

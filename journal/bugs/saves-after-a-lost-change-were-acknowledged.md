# Saves after a lost change were acknowledged

**Found by** an independent tester (a model) of the known limits.

**Symptom.** After both holders of an uncut change lost their disks, the agent's later saves became durable and were never published.

**Cause.** Nothing told the leader which segments are lost.

**Fix.** A member reports a closed segment whose end no peer holds. Once all three have, the leader closes the agent's open segment and grants no other, until the segment is cut.

**Cost.** Saves in the second or two before the reports reach a leader are still acknowledged. Two gaps remained: [leader changes](new-leader-forgot-a-lost-change.md) and [drains](lost-change-blocked-a-drain.md).

**Tests.** `TestAgentWithALostChangeCannotSaveUntilTheChangeReturns`, `TestEndThatNoMemberHoldsIsReportedAsLost`.

# A new leader forgot a lost change

**Found by** an independent tester (a model) of combined faults.

**Symptom.** For a second after each election, an agent with a lost change could be opened. Its saves were acknowledged, and never published.

**Cause.** Only the leader's memory had the members' reports. Also, a member whose copy of the end was the only one, and was damaged, sent no report.

**Fix.** The leader commits a flag of the segment, and applying an open checks it. Members report by their intact tails.
The flag changes no end, so the change is published if a holder returns.

**Cost.** A Raft command, and a flag in the segment's row.

**Tests.** `TestNewLeaderOpensNoSegmentAfterALostChange`, `TestEndWhoseOnlyCopyIsDamagedIsReportedAsLost`, `TestLostRecordsAreCopiedAndReportedWhenTheirHolderReturns`.

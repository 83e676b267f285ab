# `node remove` never timed out

**Found by** an independent tester (a model) of operations.

**Symptom.** It waited without end for a stalled drain of a log server.

**Cause.** Each proof round changed the text of the wait, and every change counted as progress.

**Fix.** Renewed proofs are listed only if nothing else is awaited, and only the end of a wait counts. A first attempt counted every new text, so on a loaded machine one late heartbeat restarted the timeout.

**Cost.** None.

**Tests.** `TestStalledDrainKeepsItsTextAcrossProofRounds`, `TestTransientWaitsAreNoDrainProgress`.

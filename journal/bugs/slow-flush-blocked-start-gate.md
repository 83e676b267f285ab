# A slow disk kept another voter at its start gate

**Found by** an independent tester (a model) of faults under load.

**Symptom.** Of three voters, one took 6 s for each flush, and another restarted. There was no leader until the run ended after 105 s.

**Cause.** An attempt lasted at most 4.8 s, and the next had a new term, so the slow voter's response never counted.

**Fix.** An attempt that times out while it waits for flushes doubles its timeout without a limit. The limit remains for the first round, which needs no flush.

**Test.** `TestGatePassesWhenARequiredVoterFlushesSlowly`, in the package's simulation.

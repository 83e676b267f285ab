# A forced removal never finished under load

**Found by** an independent tester (a model) of the operator's procedures.

**Symptom.** While 200 agents saved, `node remove --force` of a dead log server timed out, or waited 28 s for the automatic replacement. Nothing was lost.

**Cause.** A regression from [recovering the server's segments first](forced-removal-preceded-the-recovery.md). New segments list a member that is down, with boot ID 0.
Each retry sealed those too, and their writers opened more before the next retry.

**Fix.** The removal skips segments in which the server has boot ID 0, because it never acknowledges them.

**Tests.** `TestForcedRemovalIgnoresSegmentsOpenedWhileTheServerIsDown`; the simulator's `TestLastCopyCheckFinishesWhileAWriterReopens`, with a mutant.

# Two machines on one voter's address lose commits (open)

**Found by** an independent tester (a model) of the operator's procedures.

**Symptom.** A replaced machine kept running. Commits reached only its replacement and one other voter. That voter paused, and the address returned to the old machine.
The cluster reported lost commits at position 3 of 8, and served nothing, although no disk was lost. It gave no wrong answer, and `status` had [listed the two processes](bug-duplicate-machine-undetected.md).

**Cause.** The [start gate](start-gate.md) detects an old disk only when a process starts. The old process had passed it long before, so it formed a majority with the lagging voter.

**Not fixed**, and no fix was tried. Stop a machine before its replacement starts.

**Test**, as an expected failure: `TestKnownIssueTwoMachinesOnOneVoterAddressLoseCommits`. It runs the consensus layer alone, so it shows the loss, and not its detection.

# A discarded log supplied the floor

**Found by** one run of `TestVoterWithDiscardedCommitsDoesNotBlockAFullStart` with `-race`, under load. No leader was elected for 3 minutes. Nothing was lost.

**Cause.** A voter on a late copy responded to the others' gate queries before it learned that the restore had committed, and discarded its log.
They kept its applied entry as their floor in every repetition of the gate, although no voter had it any more. Only a restart cleared it.

| Option | Result |
| --- | --- |
| Count every voter that has not applied the restore as empty | A voter that has only logged the restore would lose its acknowledgements. |
| **Forget the entry when the gate repeats** | A repetition then knows what a restart knows, which the gate must tolerate anyway. It costs one floor timeout, 1.3 s. |

**Test.** `TestRepeatedGateForgetsAnEntryThatNoVoterHas`. The simulator has no scenario for it: its late copies join a running cluster.

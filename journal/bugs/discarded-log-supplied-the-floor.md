# A discarded log supplied the floor

**Found by** one run of `TestVoterWithDiscardedCommitsDoesNotBlockAFullStart` with `-race`, under load. No leader was elected for 3 minutes. Nothing was lost.

**Cause.** A voter on a late copy responded to the others' gate queries before it learned that the restore had committed, and discarded its log.
They kept its applied entry as their floor in every repetition of the gate, although no voter had it any more. Only a restart cleared it.

| Option | Result |
| --- | --- |
| Count every voter that has not applied the restore as empty | A voter that has only logged the restore would lose its acknowledgements. |
| **Forget the entry when the gate repeats** | A repetition then knows what a restart knows, which the gate must tolerate anyway. It costs one floor timeout, 1.3 s. |

**Second fix.** A review asked what happens if the discarded log also has a membership. A scenario in which it had replaced a voter stalled:
the gate waited for a voter that the restored history lacks, so it never passed, and never repeated. The replaced voter took itself for removed.

| Option | Result |
| --- | --- |
| Forget the entry at every attempt | A spare would leave its idle state at each poll, and a slow chain of memberships would start again each time. |
| **Forget it when its source responds with an earlier entry** | It acts only on evidence, and costs one attempt. The first rule stays for a source that responds no more. |

**Tests.** `TestRepeatedGateForgetsAnEntryThatNoVoterHas`, and `TestGateForgetsADiscardedLog` with real logs; each rule has a mutant. The simulator's late copies join only a running cluster.

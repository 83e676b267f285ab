# Two machines on one voter's address lost commits

**Found by** an independent tester (a model) of the operator's procedures.

**Symptom.** A replaced machine kept running. Commits reached only its replacement and one other voter. That voter paused, and the address returned to the old machine.
The cluster reported lost commits at position 3 of 8, and served nothing, although no disk was lost. It gave no wrong answer, and `status` had [listed the two processes](duplicate-machine-undetected.md).

**Cause.** The [start gate](../start-gate.md) detected an old disk only when a process started. The old process had passed it long before, so it formed a majority with the lagging voter.

**Fix.** The gate's fence now also records an *incarnation*: the node, the fence term and a random process ID. Every Raft message and gate response carries the newest ones that its sender knows.
A majority of the voters has seen the replacement's fence, so every quorum with the old process includes one that tells it. It then repeats the gate, where its disk counts as an old one.

Two cases needed further rules. A process that only receives gate queries does not learn that it is superseded, so the asker does not count it as current.
The records are in memory, so a restart of all other voters forgets them; each gate therefore renews the incarnations of its current responders, which ranks them above any rival.

**Rejected.** Repeating the gate after any jump of the term needs no new field. But a voter that was only cut off during another's restart would then need a current majority, and five voters would no longer tolerate two failures.

**Cost.** About 14 bytes in each Raft message for each sequencer that has passed a gate since the last stop of all. One election each time that the address changes machines.

**Tests.** `TestReplacedMachineThatRegainsItsAddressLosesNoCommit`; a scenario and a mutant for each of the three rules in `TestEachGateRuleIsNeeded`; the fault `moveAddress` in the consensus simulation, with no failure in 3,000 seeds.

**Second reading of 5c43fe59**, which discards a rival after a random time, and lengthens the faults from 6 s to 7 s. No assertion changed, and it detects every omitted rule that it did before.
Rivals live for less time, which may be why the count for `incarnation` fell. Seeds 0 to 299 that fail with one rule omitted:

| | gate | current majority | fence | newest membership | floor vote | floor campaign | incarnation |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 251 | 0 | 205 | 47 | 6 | 2 | 28 |
| after | 266 | 1 | 211 | 57 | 10 | 1 | 21 |

In 1,300 seeds, neither version detects the omission of `renewal of incarnations` or `superseded response`. Only their fixed scenarios do, so `TestSimulationCountsOmittedRules` fails for them at that seed count.

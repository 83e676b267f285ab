# A restore stalled beside a voter with lost commits

**Found by** an independent tester (a model) of the write path.

**Symptom.** After an override on a lagging voter, the voter with the lost commits returned, and the cluster stopped. The manual said to declare a restore "with the directories as they are".
That stalled in 7 of 23 runs, and two runs began two restored histories. Neither an override nor a second attempt recovered those clusters.
If the lost commits were only an election's, the voters waited for each other at their start gates in 3 of 5 runs.

**Cause.** For the deadlock: the voters that have applied the loss record refuse the returning voter's gate query, and then lack its response.
For the two histories it is inferred, not shown: `mayRespondToGate` and `isLostPoint` need the applied loss record, which a restart can drop. The returning voter then passes its gate, and its Raft responses count for entries that it lacks.

**Fix.** None in the product, because a change to the gate could not be tested enough. The [procedure](../../docs/restore-copies.md#lost-commits) now moves away the directory of each voter that does not report the loss.

**Wrong guess.** That the status names the voter to move. It names the first witness, which is often a gateway.

**Cost.** One more step for the operator. With that directory in place, the bug remains.

**Tests.** `TestKnownIssueRestoreStallsIfAVoterKeepsTheLostCommits` shows the deadlock. The two histories depend on timing, and have no test.
`TestRestoreBeginsIfTheVoterWithLostCommitsIsEmptied` runs the corrected steps, as `TestVoterOfAnAbandonedRestoreCostsNoPosition` does on processes.

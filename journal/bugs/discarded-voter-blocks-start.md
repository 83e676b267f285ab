# A voter with discarded commits kept a restored cluster from starting

**Found by** an independent tester (a model) of restores.

**Symptom.** After a full stop, one voter returned on a disk from between the backup and the restore. No leader was elected until an operator emptied it.

**Cause.** After a full stop the start gate needs every voter. That voter took the others' commits for lost ones, and did not respond.

**Fix.** Once it knows the restored history, it [discards its Raft state](voter-from-before-restore-votes.md), and responds as an empty voter.
A first fix only imitated that response, and only if commit points proved the state discarded. An ordinary response would not do: its discarded log could become the others' floor.

**Test.** `TestVoterWithDiscardedCommitsDoesNotBlockAFullStart`.

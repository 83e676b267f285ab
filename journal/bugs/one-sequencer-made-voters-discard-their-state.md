# One sequencer made healthy voters discard their Raft state

**Found by** a developer (a model), by reading [the fix for voters from before a restore](voter-from-before-restore-votes.md). A unit test reproduced it.

**Symptom.** A sequencer returned on a disk of an abandoned restore with a higher view version. A healthy voter joined that history, and gave up its state with published positions.

**Cause.** One sequencer's offer moved a node to a restored history. A majority has logged that restore, but a later restore may have erased those logs.

**Fix.** A restored history's ID follows the rule of the first ID: a majority of its voters must offer it, unless the sequencer's own log holds it.
If that majority is a sole voter, the other voters of the current history refuse it. The leader then reports lost commits and names the node, and every position remains.

**Cost.** A node joins a restore only if it hears from a majority of the voters. A voter's old disk in a restored cluster of one other voter must be emptied.

**Tests.** `TestOneSequencerOfAnotherRestoreMakesNoVoterDiscardItsState`, `TestVoterJoinsNoRestoreOfAnotherSoleVoter`, `TestVoterOfAnAbandonedRestoreCostsNoPosition`, and `offerAbandonedRestore` in the simulator.

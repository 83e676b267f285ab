# `node remove` reported a draining node as removed

**Found by** an independent tester (a model) of operations.

**Symptom.** It printed "removed" and exited 0 during the drain.

**Cause.** The status came from an isolated sequencer that had never heard of the node.

**Fix.** Absence counts only in a status that has a leader.

**Cost.** None.

**Tests.** `TestRemovalIsNotTakenFromASequencerWithoutALeader`.

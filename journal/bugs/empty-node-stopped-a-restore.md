# An empty node stopped a restore with a false report of lost commits

**Found by** an independent tester (a model) of restores.

**Symptom.** A gateway was added during a host-by-host backup, and left empty in the restore, as the manual says. Every node then refused clients, because "the sequencers have lost commits".

**Cause.** The empty node took a later copy's view, and reported its version. During a restore the leader ignored the later commits of copies, but not those of a node that had started empty.

**Fix.** While the leader restores, or waits to decide that, only a node on its own directory stops it. An empty node that no leader has confirmed has its evidence from other nodes, which report it themselves.
No loss is hidden: without a restore every node counts, and a restore begins a new history ID, and drops the saves without a position if any node has seen later commits.

**Cost.** None.

**Tests.** `TestLaterCommitsStopARestoreOnlyIfANodeInPlaceReportsThem`, and in the simulator `TestRestoreWithALaterViewOnAnEmptyNode` and a mutant.

# An uncut change waited for its other holder

**Found by** an independent tester (a model) of the known limits.

**Symptom.** An acknowledged change got no position while one of its two holders was down and the third replica had restarted. This worked in 85212ec.

**Cause.** Since running hashes, a restarted replica copies nothing from a single peer: had it lost its disk, it could agree with both sides of a broken writer, and two chains could be cut. No recovery began, because none could prove the end.

**Fix.** A partial recovery copies and cuts what the two replicas hold, and leaves the segment open. It first commits a flag, after which only a recovery chooses that segment's cuts and end.

**Rejected.** Letting a replica with a non-empty disk copy: an old copy of a disk looks the same. Keeping the flag in the leader's memory: the next leader would accept the other chain.

**Cost.** A new Raft command and a flag in the segment's row. The change waits about 5 s. A writer that rolls a frozen segment waits until its last record is cut.

**Tests.** `TestRecordIsCutWhileItsOtherHolderIsDownAndNoOtherChainFollows`; a fault and a mutant in the simulator. A mutant that ignores the flag survived six minutes of seeds, so only the first test covers that rule.

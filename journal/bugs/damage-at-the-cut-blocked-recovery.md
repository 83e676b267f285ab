# Damage at the cut blocked recovery

**Found by** an independent tester (a model) of the write path.

**Symptom.** After a stop of the whole cluster, one damaged block on one log server kept an agent from opening.

**Cause.** The block held the last cut record and the next one, and so both copies of the hash at the cut. The replica repeated its verification for ever, and never responded to a seal.

**Fix.** That counts as a mismatch, as it did for a closed segment. The replica copies the committed records again.

**Cost.** It copies the whole segment.

**Tests.** `TestReplicaWithDamageAcrossTheCutRespondsToASeal`.

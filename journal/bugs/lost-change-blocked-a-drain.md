# A lost change blocked every drain of its shard

**Found by** an independent tester (a model) of the known limits.

**Symptom.** After both holders of an uncut change lost their disks, members left the shard only by force, and no spare replaced a dead one.

**Cause.** Health and proofs counted records that no server held. Reading the code showed a worse effect: a pull of a closed segment is anchored at its end,
so no member could copy even the published records of that segment. They stayed on one disk.

**Fix.** Of a segment that is [marked as lost](new-leader-forgot-a-lost-change.md), members copy, verify and prove the cut prefix, and list it in their proofs.
The leader accepts that only if its own cut is the same, and every member and the draining server list it in one round.

**Rejected.** Skipping marked segments in proofs. That removes the last copy of their published records, or a holder that has just returned.

**Cost.** On such a shard, a dead member is removed only after 10 s of silence.

**Tests.** `TestDrainCopiesTheCutRecordsOfALostSegment`, `TestShardWithALostChangeDrainsUnlessTheChangeHasReturned`.

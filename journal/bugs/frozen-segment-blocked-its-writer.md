# A frozen segment blocked its writer

**Found by** an independent tester (a model) of combined faults.

**Symptom.** With every resolver down, one replica dead and another restarted one record behind, an idle agent's next save got 503. This worked in f23ab09.

**Cause.** A partial recovery froze the segment. The leader then refused the writer's signed end until it was cut, and a cut needs a resolver's request.

**Fix.** The leader accepts a signed end that equals, with its hash, the prefix that the partial attempt could cut. While that end is proposed, no attempt commits anything, so no other chain is cut below it.

**Rejected.** Cutting at the writer's request, or accepting an end that one running replica holds: either can give a position to a record that no resolver can read, which stops every agent's outcomes.

**Cost.** The writer still waited if the restarted replica could not copy its last record, until [a later fix](failed-fill-blocked-a-roll.md).

**Tests.** `TestWriterRollsFrozenSegmentOnlyAtAnEndThatAReplicaHolds`, `TestFrozenSegmentIsNotCutWhileItsWritersEndIsProposed`.

# A failed fill blocked the roll of a frozen segment

**Found by** an independent tester (a model) of combined faults. The second case came from reading the code, and a test confirmed it.

**Symptom.** With one replica down and another restarted, an agent's saves got 503 while that one could not copy the last record.
Without resolvers, they also did if the replicas held an unacknowledged record past the writer's end. f23ab09 had no frozen segments, and accepted any signed end.

**Cause.** [The first fix](frozen-segment-blocked-its-writer.md) accepted only the end that the partial recovery had chosen and copied.

**Fix.** The end only has to continue every cut. The seals ask for the hash at the writer's end, and one replica that holds it in the current attempt proves that.

That alone could stop all outcomes: any request cuts a closed, frozen segment to its end, and no resolver may reach the one holder.
So a shorter request cuts it only once two members hold the end.

**Cost.** The roll waits for the responses to a seal; the tester's save took 1.8 s. It still waits if no running replica holds the writer's last record.

**Tests.** `TestWriterRollsFrozenSegmentWhenTheFillFails`, `TestWriterRollsFrozenSegmentBelowAnUnacknowledgedRecord`.

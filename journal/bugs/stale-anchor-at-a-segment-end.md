# A stale anchor kept a closed segment uncut

**Found by** the simulator, in seed 41911 at b30dbdda.

**Symptom.** A broken writer's closed segment never got positions, so neither did its agent's later saves. No log server answered the resolvers' header fetches.

**Cause.** Two replicas agreed on a record, and the resolvers took its hash as the durable tail, without the header. One of the two lost its disk, and a partial recovery
filled it with the third replica's record. The segment closed at the same sequence with another hash. A resolver replaces its durable tail only with a longer one, and a
log server substituted the end only for an anchor past it.

**Fix.** `handleFetchHeaders` also substitutes the end for an anchor at the same sequence with another hash. The resolver still verifies the headers against the cut.

**Cost.** None.

**Tests.** `TestStaleAnchorAtTheEndOfASegmentBlocksNoCut`, with a mutant.

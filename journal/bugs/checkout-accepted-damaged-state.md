# A checkout accepted a damaged state

**Found by** an independent tester (a model) of storage.

**Symptom.** One flipped bit in a key of `state.db` became a deletion and an addition.

**Cause.** bbolt has checksums only for its two meta pages, and silently uses the older one if the newer is damaged.

**Fix.** Each command first verifies a sum of the checksums of all entries, and compares the transaction ID with `.cutlog/generation`.

The first version walked the entries with bbolt's cursor. The test then flipped a bit that made a branch page its own child, and the cursor used 13 GB before it hit the limit that was set for the run. So the tree of pages and the free list are now checked first, without bbolt.

**Cost.** Every command reads the whole state, so that part of a sync grows with the checkout. Opening a state of 910,000 files took 211 to 225 ms on a loaded machine.

**Test.** `TestFlippedBitInTheStateIsRefusedOrHasNoEffect`, `TestOlderOrForeignStateFileIsRefused`.

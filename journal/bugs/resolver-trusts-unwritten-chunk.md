# A resolver kept blocks that its disk lacked

**Found by** a model, which tried the faults of the Raft log on every store.

**Symptom.** After a failed flush and a restart, the chunk was sealed with blocks that only the page cache had. A flush that failed for lack
of space was repeated and believed. Blocks were also appended to a deleted chunk. No answer was wrong, but a later read found the damage,
and the whole history had to be rebuilt then.

**Cause.** Linux marks the pages of a failed flush clean, and writes to an unlinked file succeed.

**Fix.** A start flushes the last chunk and drops its cached pages before the scan. Any failed flush of a chunk ends the process. Before
each write, the path must name the open chunk; otherwise the history is rebuilt at once.

**Cost.** A start reads the last chunk, at most 64 MiB, from the disk.

**Tests.** `TestBlocksOfAFailedFlushAreResolvedAgain`, `TestChunkThatIsLostWhileOpenIsDamage`.

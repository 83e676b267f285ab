# Selected blocks read as overlapping

**Found by** CI: `TestReadsFromSeveralGroupsAgreeWithTheModelAcrossRestarts` failed with "the blocks that end at 393 and 218 overlap".

**Cause.** A chunk from an older copy of a resolver's directory can divide the history differently, and so overlap its successor. A new check reported that as damage.
It required each block to adjoin the previous one, but a request with `Positions` skips blocks. So every filtered history with a gap failed, and reported a healthy store as damaged.
The check came without a test, and `ReadBlocks` had no test with `Positions` in its own package.

**Fix.** Two blocks overlap only if each starts before the other ends. A gap needs no check, because a read of a range asks for the position next to the previous block.

**Tests.** `TestReadOfSelectedPositionsSkipsBlocks` and `TestChunkThatOverlapsItsSuccessorIsDamage`, each in both directions.

# An earlier stall delays the move from a hung shard

**Found by** an independent tester (a model) of the write path. It is a regression of 2407873, which ended repeated rolls on unevenly slow disks.

**Symptom.** Every log disk hung for 8 s during one save, and recovered. Three seconds later two members of the agent's shard hung. The next save waited 20 s, against 0.5 s without the first stall. Nothing was lost.

**Cause.** The comparison with the fast third replica now waits for four times `slowFlush`. That value lasts for a minute, or until the client's next fast record.

**Fix.** A stall in which no replica was fast says nothing about uneven disks, so it no longer counts for that comparison. Removing the rule was no option: without it, unevenly slow disks cause a roll about every 2 s.

**A related wait.** After one roll the comparison was off until the next acknowledgement, so a move that reached two hung disks waited for the quadrupled flush timeout, 12 s. The comparison now needs
a quarter of that timeout: 3 s, then 12 s. A shorter time would cause a second roll on disks that flush in 2 s, which `TestPartialOutageOfTwoDisksInEveryShardCausesOneRoll` forbids.

**Tests.** `TestPartialOutageOfTwoDisksAfterAStallOfAllMovesTheWriter` and `TestPartialOutageOfTwoDisksInTheNextShardCausesASecondRoll`, each with a mutant.

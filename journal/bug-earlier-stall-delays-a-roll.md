# An earlier stall delays the move from a hung shard (open)

**Found by** an independent tester (a model) of the write path. It is a regression of 2407873, which ended repeated rolls on unevenly slow disks.

**Symptom.** Every log disk hung for 8 s during one save, and recovered. Three seconds later two members of the agent's shard hung. The next save waited 20 s, against 0.5 s without the first stall. Nothing was lost.

**Cause.** The comparison with the fast third replica now waits for four times `slowFlush`. That value lasts for a minute, or until the client's next fast record.

**Not fixed.** No fix was tried. A stall in which no replica was fast says nothing about uneven disks, so it probably should not count for that comparison.
The commit stays: without it, unevenly slow disks cause a roll about every 2 s for as long as they last, and without its predecessor a pipelining agent waits 12 s for every pair of hung disks.

**Test.** None.

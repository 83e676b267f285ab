# The content cache between checkouts

**Problem.** Checkouts on one machine should fetch a file once. The cache must be bounded, shared by concurrent processes, survive kills, and cost a first checkout little. A checkout is dominated by
inode creation: 4 to 5 s of its 7 to 8 s of CPU for 50,000 files is system time.

**Options rejected on paper, not measured.**

- Hard links into the cache: the fastest, but an editor that writes in place corrupts every other checkout. Reflinks avoid that, but ext4 has none.
- One file for each hash: doubles the inode creations, and eviction needs a directory scan.
- Pack files with indexes: cheap to write, but each small sync adds a pack, so they need compaction and locks.

**Chosen.** Sixteen fixed-size files, each a hash table and a ring. A hit has to be verified by SHA-256 anyway, so every race, torn write or overwritten range is simply a miss. That removes locks, flushes and eviction.
Sixteen files, because buffered writes to one file serialize on its inode lock. The price is first-in-first-out replacement, and uncompressed content.

**Measured** (50,000 files, 458 MB, loopback, loaded machine, three alternating runs):

| Cache | Wall time, s | CPU, s |
| --- | --- | --- |
| off | 1.29, 1.16, 1.29 | 7.3, 7.8, 7.0 |
| empty | 2.54, 1.26, 1.59 | 7.9, 8.4, 8.4 |
| full | 1.49, 1.00, 1.41 | 5.1, 5.8, 6.9 |

Filling costs 7 to 20% more CPU, and 0.1 to 0.3 s. The 2.54 s run was also the cluster's first read of that content, with the same CPU time as the others. On loopback a full cache saves CPU but no wall time.
It is on by default because it removes the transfer and the log servers' work; that gain over a real network was not measured.

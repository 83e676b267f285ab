# Restarts and listings in a long history

Local figures are from `BenchmarkHistory -directory D`, which builds an index, and `BenchmarkSnapshotCycle -directory D`,
on 8 processors of a shared AMD EPYC virtual machine, at the lowest priority, with a warm page cache and a load average
of 10 to 25. Runs of one build differ by up to 30%, so compare only within a table. They time the index package alone.

## Problem

On separate machines, with 2 million files, between 10 and 101 million changes, an indexer's restart grew from 3.55 s to
5.65 s, and a listing of 50,000 files at the head from 195 ms to 310-410 ms. The limit is growth by half.

The first guess was the number of versions of a file, 5 against 50. It was wrong. With 200,000 files and a tenth of the
epoch length, the unchanged code is no slower at 50 versions (two runs each):

| Changes | Epochs since the snapshot | Restart, ms | List at the head, ms | List just after the snapshot, ms |
| --- | --- | --- | --- | --- |
| 1 million | 4.5 | 500, 455 | 99, 99 | 52, 59 |
| 10 million | 2.4 | 436, 396 | 91, 85 | 59, 51 |

What matters is the distance from the last snapshot. A scan reads one row a file just after a snapshot, and five just
before the next. With 2 million files that cycle is 8 epochs long, and one cycle shows more growth than the cluster did:

| Position | Restart | List 50,000 | Point read, mean |
| --- | --- | --- | --- |
| just after a snapshot (5.2 to 5.3 million) | 2.4 s | 48 ms | 0.07 ms |
| just before the next (13.5 million) | 6.6 s | 157 ms | 0.32 ms |

So the cluster's two samples were probably at different points of the cycle; its snapshot epochs were not checked. The
index does not explain the cluster's point read p99 of 12 and 25 ms: its own was at most 1.5 ms at 13.5 million changes.
Content reads and a cold page cache were not measured here.

## Restart

The snapshot's keys divide the tree into ranges. Each processor scans, decodes and hashes a range at a time, and adds
1,024 files to the resolver under a mutex, with prefetching. The tree digest is verified as before. Median of three
interleaved runs, 2 million files:

| Build | After a snapshot, s | Before the next, s | CPU before the next, s |
| --- | --- | --- | --- |
| before: one goroutine scans, one hashes | 2.41 | 6.57 | 9.8 |
| ranges and batches, on one goroutine | 2.72 | 7.14 | 8.0 |
| on 8 goroutines | 1.00 | 2.14 | 8.7 |
| and the agents' positions are replayed at the same time | 0.92 | 1.41 | 7.8 |

The two ends of the cycle are now 0.5 s apart instead of 4.2 s. Their ratio is still 1.5, and more with fewer processors.

## Listing

A page that merges three or more sources is split into four ranges in the same way, if no other listing is running.
Median of 15 interleaved listings of 50,000 of the 2 million files, just before a snapshot:

| Build | Time, ms | CPU, ms |
| --- | --- | --- |
| one goroutine | 157 | 163 |
| four ranges | 89 | 227 |
| four ranges, and compacted epochs (rejected below) | 71 | 185 |

The ranges also give the number of entries in advance, so the slices no longer grow. With 200,000 files, two runs each:

| Build | Head at 1 million changes, ms | Head at 10 million, ms | Just after the snapshot, ms |
| --- | --- | --- | --- |
| before | 99, 99 | 91, 85 | 51 to 59 |
| four ranges | 69, 56 | 87, 99 | 57 to 65 |
| and sized slices | 54, 57 | 57, 56 | 52 to 67 |

The last step was not measured with 2 million files. Concurrent listings are not split, and keep the whole cycle.

## Rejected

- **One read-ahead goroutine for each epoch**, passing chunks of up to 2,048 paths to the merge. With hashing in parallel
  it restarted in 1.8 s, but a listing took 160 ms and 360 ms of CPU, against 131 and 174 without it (one run each). A
  page's chunks are probably too small to pay for waking a goroutine and moving the rows between caches.
- **Compacting each epoch's versions when it ends.** They can stay in four or five sublevels of level 0, below the
  threshold of 12. One sorted run took a listing from 157 to 139 ms and a point read from 0.32 to 0.20 ms, but the CPU of
  a change from 8.3 to 9.5 µs and write amplification from 2.13 to 2.37 (8 million changes, both builds at once).
- **Snapshots twice as often** (not measured) would halve the cycle, for about 17 more bytes a change.
- **A separate file of the resolver's state** (not built). Its path keys are seeded for each process, so it would have to
  hold the paths, and be a second copy of the snapshot.

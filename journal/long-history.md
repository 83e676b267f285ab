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
- **A separate file of the resolver's state** (not built). Its path keys are seeded for each process, so it would have to
  hold the paths, and be a second copy of the snapshot.

## Content reads

The same run's archive at the head grew from 295 to 650 ms, and the listing explains only part of that. The rest is in the log servers, and has three causes.
A preloaded tree lies in a few large records, and each edit moves a file into a record of its own: in one cluster at 17.7 million changes, an archive of
50,000 files cost the log servers 0.3 s of CPU at position 2 million, 0.7 s at 9.5 million and 1.1 to 1.3 s at the head. That ends when every file has been edited.
The other two causes make each such record dearer: a reader kept only 16 log files open, and the record index outgrows its 32 MiB cache.

`BenchmarkScatteredReads` reads batches of 170 random records of 300 bytes from one store, on an otherwise idle machine. µs for each record, three alternating runs of each pair:

| Build | 3 million records | 33 million |
| --- | --- | --- |
| before | 10.9, 9.1, 10.4 | 35.6, 39.6, 35.8 |
| a shared cache of 1,024 descriptors | 10.8, 9.0, 8.8 | 22.8, 30.0, 23.7 |
| the same, in a second series | 7.5, 9.6, 5.9 | 26.6, 26.6, 21.0 |
| **and Bloom filters** | 6.9, 7.6, 8.3 | 20.1, 13.5, 17.4 |
| and 1 KiB blocks (rejected) | 9.0, 9.3, 8.5 | 22.5, 14.1, 19.8 |

Every level of that index spans all segments, so a lookup read one block of each; with filters it reads one in all. That one miss in Pebble's cache is still
two thirds of a log server's CPU in an archive, so **a scattered record in a long history costs about twice as much as in a short one**. It should not grow further. A larger cache would only
move the limit, and make memory grow with the history instead.

Builds mostly read what the last build read, so a direct-mapped cache of 16 MiB keeps single locations. Alternating, in µs for each record; `-tree 17000` reads each record about six times, the first included:

| Build | 3 million, random | 33 million, random | 3 million, repeated | 33 million, repeated |
| --- | --- | --- | --- | --- |
| with the filters | 9.0, 8.3, 8.1 | 18.1, 16.3, 16.2 | 7.5, 7.0, 6.4 | 16.0, 17.7, 17.5 |
| **and the location cache** | 9.9, 7.7, 9.6 | 16.4, 14.8, 14.7 | 4.0, 4.7, 4.9 | 6.3, 7.2, 5.8 |

A history that exceeds the page cache adds a disk read for each file, and a batch made them one after another. Now two slow reads in a row start the reads of the next 256 records.
With the log files evicted, two runs each:

| Build | µs for each record |
| --- | --- |
| before | 148, 120 |
| shared descriptors | 90, 94 |
| **and prefetching** | 70, 62 |
| and `FADV_RANDOM` (rejected) | 69, 74 |

This disk answers in about 60 µs, probably from its host's cache, so a slower one should gain more. Prefetching was then triggered by one slow read, which cost 12% of a warm run in false alarms.

## Snapshots twice as often

The cluster's preload put all files into the first epoch, so its snapshots would have been at epochs 1, 9, 17 and so on. Its sample at 10 million changes was then half an epoch after
one, and that at 101 million over seven epochs after: the two ends of the cycle. Snapshots now come after twice as many changes as there are files, not four times. That also halves
the epochs that a point read searches, which matters when they are not cached.

`cutlog dev` on 20 cores, 2 million files of 16 bytes, `cutlog bench`'s uneven traffic, one history for each build. The positions are the two ends of both cycles. Listings and archives are the
median of nine directories of 50,000 files, through the command line; point reads are 1,000 a second beside 5,000 saves/s. "After" includes the log servers' changes, except the location cache.

| At the head | Before, 9.6 million | Before, 17.7 million | After, 9.6 million | After, 17.7 million |
| --- | --- | --- | --- | --- |
| list, ms | 120 | 117 | 127 | 131 |
| archive, ms | 318 | 339 | 271 | 285 |
| archive at 9.5 million, ms | 324 | 207 | 262 | 212 |
| point read p99, ms | 4.7 | 4.0 | 3.0 | 2.9 |
| loading the index at the second restart, s | 0.76 | 1.04 | 0.80, 0.84 | 1.01, 1.03 |
| the same at the first restart, s | 1.04 | 1.57 | 3.04, 3.10 | 0.95, 1.20 |
| index, MiB | 1,611 | 2,643 | 1,699 | 2,865 |

So on this machine, with everything cached and processors to spare, the parallel scans had already hidden the cycle, and the shorter one shows only in point reads, if that is not noise. It is kept for small
machines and concurrent listings, which scan on one processor and now read at most three rows for each file instead of five; it costs 8% more disk. I did not find out why one first restart took 3 s.
The point read's growth from 12 to 25 ms did not reproduce here.

## An empty indexer

It replayed the logs while it copied a peer's checkpoint, and so needed 23 GB for an index of 18. Now each byte of the copy postpones the replay, by up to a second. A copy of 2.6 GB on loopback, three alternating runs:

| Build | Replayed and discarded, MiB | Log servers' CPU, s | Copy, s |
| --- | --- | --- | --- |
| before | 399, 395, 412 | 3.4, 3.0, 3.6 | 5.9, 5.6, 5.7 |
| with the pause | 1, 1, 1 | 1.6, 2.7, 3.0 | 4.8, 5.1, 6.3 |

The log servers' CPU fell less than I expected. Presumably the rest is their own work after a start, and the headers for the first 131,000 positions, which are still fetched; I did not check.
Stopping the replay for the whole copy would be simpler, but a peer that trickles, or always fails near the end, would then block the rebuild for ever.

# Slots in the archive

Written and measured in d47d5f4, which was never released, and [ported](archive-port.md) to cluster version 5. The design still holds. Two of its limits were removed later: a lost put becomes [a tombstone](tombstones.md), and a path's history uses [indexes of rows](catalog.md#a-paths-history).
Commit e8b5666, which is named below, is not in the history.

## Problem

Log servers may trim only what a checkpoint holds, so the indexers must upload every row and the bytes of every put, and read them back.
The targets were 1.5 KB for each edited file, 10 s for a build of 50,000 archived files, 30 s until an emptied indexer serves, and a p99 at most a fifth higher.

## Options

Only the chosen ones were built. The others were rejected by the estimates given.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How does a query reach the archive? | A partition has a *base*, and its lists of tables continue into the archive's below it. Every query tolerates duplicate rows, so local snapshots need not lie at checkpoints. | Downloading whole tables: a build would fetch a group's whole tree for a 40th of it. A second store for old positions: differences, histories and receipts span both. |
| How does a slow archive stay out of other reads? | A read runs locally first. On `ErrNeedsArchive` it runs again, suspended, under a separate limit. | Suspending at each block: the store would need the transport. |
| Large files | In the content layer, where a large value starts a block. Snapshots omit them. | An entry for each: the catalog would grow with them, and collection would need a second path. The price is a few copies of one file, up to 128 MiB, in memory. |
| Source of snapshots and merges | The archive, at the previous checkpoint. It costs 2.1 KB of downloads for each edit. | Local tables: they have gaps, and may still hold collected bytes. |
| Size of the catalog | Layers are merged up to 128 MiB, never across a snapshot. | No merges: 60 groups add 173,000 entries a night, and a small cluster's read would visit thousands of tiny layers. Merges across snapshots: a scan of a small tree would download 128 MiB of unrelated history. |
| Slots that have moved | Each slot has its own list of tables, and a scan filters each table by the slots that chose it. | Rewriting tables at a move. |
| Start of an empty indexer | Set the head and the base, and download snapshots afterwards. | A copy from a peer grows with the history: 388 s at 100 million changes. It remains the fallback. |

## Measurements

`BenchmarkArchive` in `slotstore` edits real source text, with a checkpoint after each 780 edits of a slot, as at 20,000 saves a second.
Its archive is a directory whose reads take 30 ms, plus their size at 80 MB/s. Uploads are not delayed. The machine was shared, and the store had 24 processors, so jobs were not paced.
Reads are means of three runs, each on a new store with empty caches.

| | 16 slots of a tree of 2 million files, 400,000 edits | all slots, 102,400 files, 1,024,000 edits |
| --- | --- | --- |
| slot tables for each edit, snapshots included | 1,355 B | 1,034 B |
| processor time of the jobs for each edit | 24 µs | 9 µs |
| longest job | 3.4 s | 14.5 s |
| entries | 21 after 34 checkpoints | 112 after 3 |
| this store's part of a build of 50,000 files | 0.54 s, 21 requests, 17 MB | 4.1 s, 910 requests, 452 MB |
| download of all current files | 2.8 s, 181 MB | 13.2 s, 963 MB |

The bytes exclude the import and the resolvers' history.

Point reads on two processors, during a burst of 20 s at three times the load. The runs alternate.

| | p99, ms | p99.9, ms |
| --- | --- | --- |
| without an archive | 1.52, 1.65, 1.55 | 2.4, 2.8, 3.5 |
| with two checkpoints | 2.73, 1.53, 1.38 | 6.5, 13.0, 2.2 |

The first run with checkpoints overlapped another benchmark and a test run. Neither it nor the p99.9 of the second was profiled.

Three `cutlog dev` clusters then ran side by side, twice, with the campaign profile at 1,000 saves a second on 10,000 files for 70 s. All six histories verified.
The burst saturated the machine, also without an archive, so only the 23 s before it are compared. The spread is too wide to confirm the target of a fifth.

| | save-to-outcome p99, ms | archive for 117,000 saves of about 3.6 KB, with the import |
| --- | --- | --- |
| without an archive | 94, 97 | |
| with one | 101, 82 | 600 MiB, 461 MiB |
| with one, and disks of 256 MiB | 58, 128 | 576 MiB in the first run |

## On small machines

One run of e8b5666, **not verified**: 37 servers of 2 cores (9 log servers, 18 indexers, 3 resolvers), TLS, 4 ms flushes, and SeaweedFS on four more machines.
The load was a quarter of the steady campaign on all 2 million files: 1,000 agents, 5,000 saves/s, builds of 12,500 files, and no bursts.
Disks were capped at 5 GiB for log servers, 3 GiB for indexers and 768 MiB for resolvers.

Without an archive the save-to-outcome p99 was 79 ms. The first checkpoint, of about 10 GB, took 67 s. Later ones without a snapshot left at most about 20 s of saves uncovered, and the log servers stayed at half of their disks.
The run then paused the archive for 5 minutes, and failed. It showed three faults:

| Fault | Cause | Change |
| --- | --- | --- |
| Two checkpoints took about 85 s each, and 165 s of saves had no backup. | A job wrote a content snapshot of 400 MB, on a third of a core. | Snapshots and merges run in the background, under a reservation. |
| After 200 s of the outage, edits began to hang in their reads. | An indexer's current content had outgrown half of its disk, so it evicted live files. A snapshot was due only at three times the tree. | Snapshots come earlier under pressure, and current content may take three quarters of the disk. |
| The resolvers stayed full after checkpoints had resumed. | Eviction waited for a local snapshot, for which there was no room. | A resolver without that room evicts whatever a checkpoint covers. |

SeaweedFS also ran out of memory after it resumed, probably from the queued reads, and needed a restart. **The three changes have not been measured on such machines.**

## Wrong guesses

- **Two downloads at a time.** A group of 16 slots has 16 partitions but one archived table, so the table was fetched eight times: 21 s and 1,385 MB. Downloading those partitions together gave the figures above.
- **A chain needs no rows once its content is local.** An empty base has no content, so its row was read, from the archive. Snapshots now have a record for it.
- **A content snapshot can follow its last layer.** The model test found a partition whose base had passed that position, so the compaction needed evicted rows.

## Limits

- A collection still rewrites tables inside its jobs, so it delays checkpoints. It starts none after 256 MiB, but finishes the table that it has begun. With 2 million files in fewer than 16 groups, that is a content snapshot of 64 slots, about 400 MB.
- A put that neither the indexer nor any log server can return fails every job, so nothing more is trimmed.
- A path's history opens archived layers one after another.

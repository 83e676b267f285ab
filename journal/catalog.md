# A catalog and reads that do not grow with the history

## Problem

Every node loaded the whole catalog, every 32nd checkpoint rewrote it, and a path's history opened every archived layer of its slot, one after another.

A night has 576 million changes, and 126 indexers are about 64 groups of 16 slots. [The slots' archive](slot-archive.md) gives a group about 550 layers of rows a night.
Each has a snapshot, and content adds about 550 layers and snapshots. That is 106,000 entries a night, and 3.2 million after 30.

`TestCatalogCostsDoNotGrowWithHistory` builds such a catalog (`-nights 30`). The same fixture ran on the chain of manifests in 5c3b7dcb.

| | chain, 1 night | chain, 30 nights | tree, 1 night | tree, 30 nights |
| --- | --- | --- | --- | --- |
| an empty node finds one layer: requests | 9 | 25 | 3 | 4 |
| … bytes | 4.7 MB | 136 MB | 8 KB | 12 KB |
| memory of the catalog on each node | 24 MB | 686 MB | the pages read | the pages read, at most 27 MB |
| largest of 40 checkpoints: bytes written | 4.7 MB | 136 MB | 0.39 MB | 0.38 MB |

## The layout

Only the last was built.

| Option | Verdict |
| --- | --- |
| 16 manifests, by fixed ranges of slots | No. Each still grows, and after slots have moved a table lies in many ranges. |
| Recent entries in the root, and sealed pages for old ones | No. Every node would read all groups' recent entries at each checkpoint, about 600 KB by estimate. |
| One B-tree, keyed by slots, kind and position | No. A read needs four kinds around one position, which would be four descents. A removal of some slots would change a key. |
| **One B-tree for each set of slots, keyed by position, whose references carry kinds and ranges** | One descent finds a state. The root grows only with the number of distinct sets of slots. |

Pages are never rebalanced: edits append, and a collection removes a prefix. The tree writes more than the chain's usual delta of a few kilobytes, but 0.4 MB is 0.03% of a checkpoint at this rate.
With all pages of a checkpoint in one object, the one page that stays would keep the other 190, so full pages have an object of their own.

## A path's history

| Option | Verdict |
| --- | --- |
| Merge old layers of rows across snapshots | No. A group has 69 GB of rows after 30 nights, which is still 540 layers of 128 MiB. A diff or a tree at an old position would scan 16 times as much. |
| Skip by the last row in each snapshot | No. Snapshots have neither losers nor deleted files. |
| Keep each path's last deletion in the snapshots | No. It serves only winners, and snapshots would grow with every temporary file. |
| Indexes over runs of 16 layers | No. After a move, the slots of a group have different runs for ever, and so an index each. |
| **Indexes over aligned ranges of positions** | No row is rewritten. An index has at most 16 records for a name, and its position in the tree follows from its range. |

`TestRequestsOfOldReadsDoNotGrowWithHistory` counts the requests of an emptied store, with small limits. The earlier figures include up to 32 manifests.

| Read | before, 30 checkpoints | before, 300 | after, 30 | after, 300 |
| --- | --- | --- | --- | --- |
| log of a path with one change, or its last deletion | 60 | 312 | 13 | 24 |
| first page of a directory's log | 31 | 13 | 4 | 5 |
| diff of nearly the whole history | 33 | 15 | 7 | 9 |
| receipt | 36 | 21 | 16 | 26 |

Interpolation in the search for a receipt took the last figure from 34 to 26. Files of the resolved history already merge up to 4 MiB, and are found by position, so larger merges would gain nothing.

## Winners

While a group is down, a node scans the history for a deferred winner. For a path that never existed that was the whole history: hours after one night, and from the archive.
The scan cannot stop at the put's base version, because the winner of a wrong base is any earlier deletion. A filter of deleted paths in the resolver would fill up.
So the scan ends after 2²⁰ positions, whose summaries fit in their cache, and the outcome then waits for the group. The usual winner, a deletion after the agent's read, is recent.

Without an archive, the slot's lookup probes the filter of each local layer. That grows with the disk, and has no index.

## Memory

A `cutlog dev` with two resolvers and 300 MiB for each node took 20,000 saves/s of 16 bytes on 20,000 files, on 4 cores. Heap profiles followed each 0.9 million changes, up to 5.4 million.

| Role | Live heap, MB | Cause |
| --- | --- | --- |
| sequencer | 26, 40, 60, 57, 54, 59 | the Raft log's 32 MiB of retained entries |
| resolver | 193, 223, 224, 230, 237, 255 | the feed's bounded buffer, which varied from 90 to 127, and the rings of recent outcomes, whose 32 MiB of conflicts were still filling |
| log server | 26 at 1.8 million, 25 at 5.4 | |
| indexer | 19 at 1.8 million, 187 at 5.4 | the archive's cache of 128 MiB, once snapshots read the archive, and memory tables |

Reading the code found one growth that such a small disk hides. Up to 3,000 open tables each kept a filter of up to several hundred kilobytes. Tables before the last snapshot now close after a minute without a read.
A budget in bytes was rejected: one group with 10 million files needs 400 MB of current filters, and would have reloaded them for each read.

## Builds from S3

With 20 ms for each request, a build of 50,000 files took 2.9 s after 100,000 changes, and 8.7 s after a million. The tables were opened concurrently, but read-ahead began only with a table's second chunk,
so the scan waited for that chunk once in each table. Now a second read of a chunk fetches the next one.
`BenchmarkArchive/Build` (`-slots 1024 -files 100 -edits 600`, 150 edits of a slot for each checkpoint, means of four builds, one run each) went from 6.7 s to 2.3 s, with the same bytes and requests. The builds from S3 then took 1.9 s and 3.3 s.
Without added latency it gained nothing: 1.1 s and 1.3 s before and 1.2 s and 1.5 s after from a directory, and 1.4 s and 2.2 s before and 1.5 s and 3.5 s after from SeaweedFS.
Those are single runs on a busy machine, and the last difference was not profiled.

## What failed

- **A rewrite outlives the pages of its checkpoint.** The first run on S3 failed with a missing page: the background rewrite read its catalog lazily, and the next checkpoint had replaced the page. The model test
  had missed it, because its leader shared the node's cache. Reading each slot's newest entry first was not enough, since a set of slots can return to an older subtree. The cache could also evict a page. The rewrite now pins the newest path of each subtree.
- **A listing for each slot** made the slot store's model test twice as slow. Comparing sets of slots without copying them recovered a part of that. A store with all 1,024 slots still lists its catalog 1,024 times for a page.

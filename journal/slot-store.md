# The slot store

## Problem

An indexer of 2 cores owns about 11 slots. In a burst it ingests 10,000 puts a second with their content, and serves 5,000 reads and its share of a build.
A slot must be movable as files, a build must cost the same after a night as after a minute, and content must not fill the disk.
[The format](../internal/server/indexer/slotstore/doc.go) is the result.

## Design

These alternatives were rejected by reasoning, and not built.

- **One Pebble database.** Moving a slot would be a scan, and eviction a compaction. Its log and its levels would rewrite content that can be fetched again.
  [index-layout.md](index-layout.md) measured what all versions side by side cost a listing.
- **A manifest for each slot.** Three more flushes for each slot's layer, and idle slots would have to write to advance their heads. With one manifest, damage to it loses all slots, which a peer has.
- **Content keyed by locator.** A build would read in the order of history, not of paths.
- **Following a chain through the rows.** The rows of a live file's chain lie in any number of old layers. Each content record instead has its base version and half of its hash, for about 20 bytes.
- **Losing operations beside the applied ones.** A read of a contested file would step over hundreds of losers. They have a key space of their own.
- **A second key for receipts, by sequence.** Snapshots hold each agent's last receipt, so a binary search over positions finds an old sequence. Only old cursors need it.

## Roofline

For each put in a burst, with copies at 5 GB/s, writes to the page cache at 1 GB/s, and 100 ns for a cache miss:

| Work | Estimate, µs |
| --- | --- |
| 1.5 rows and one content into hash tables, about 15 misses | 1.5 |
| writing 2 KB, snapshots included | 3 |
| a whole copy of about 80 KB for each 90 puts: decoding, 60 deltas, SHA-256, and zstd at 200 MB/s | 12 |
| a read of 25 KB: two or three block reads, a checksum and a copy | 15 |
| a file of a build, 4 KB | 2.5 |

So ingestion is the shortening of chains and little else ([chain-length.md](chain-length.md)).

## Tuning

`go test ./internal/server/indexer/slotstore -run NONE -bench Campaign -slots 1`, built without cgo as releases are, with `GOMAXPROCS=2` and chains of 32.
Three runs each, side by side, on a shared 32-core AMD EPYC with a load average of 75 to 140. Each row adds to the one before.

| Change | Read of a file, µs | Allocated by it | A build's file, µs | CPU a put, µs |
| --- | --- | --- | --- | --- |
| all blocks through Pebble's cache | 38–62 | 46–55 KB | 7.5–10.9 | 45–48 |
| content into reused buffers | 29–42 | 23–26 KB | 5.8–7.7 | 42–47 |
| content blocks of 8 KiB, not 16 (not kept: it doubles the indexes) | 27–35 | 22–23 KB | 5.9–7.5 | 44–46 |

Without cgo, each block that enters Pebble's cache is a Go allocation. Its `BufferPool` avoids that, but then never caches the index either.
One cursor in 16 therefore goes through the cache, which keeps the indexes and the popular blocks there.

MinLZ for rows took them from 138 to 103 bytes a put, receipts and snapshots included, with no change in CPU (one run). At that size a night of 8 hours
leaves 10 GB of rows in 11 slots.

## Results

An otherwise idle 32-core AMD EPYC virtual machine, a warm page cache, no cgo, and deltas for files from 1 KiB. The ranges are of three runs. The variants
ran at the same time, each on cores of its own. A slot gets 310 edits a second in the steady load, so the longest history here is 108 minutes.

| | 11 slots, 50,000 edits each, 2 cores | 1 slot, 100,000 edits | 1 slot, 2 million edits |
| --- | --- | --- | --- |
| CPU a put, with all background work, µs | 12–13 | | 28–32, on 16 cores |
| of that in `Append` (1.5 rows), and in `AddContent` | 1.1–1.2; 1.8–2.0 | | 1.0–1.1; 1.7–2.0 |
| whole copies for 1,000 puts | 5 | | 17 |
| bytes a put: rows; content | 83–88; 1,200 | | 99; 1,057 |
| read of an entry; with its 25 KB of content, µs | 1.9–2.0; 29–32 | | |
| listing, µs a file | 0.7–0.8 | 0.7–0.8 | 1.1–1.4 |
| build at the head, µs a file | 4.9–5.1 | 5.3–8.8 | 5.7–7.1 |
| build at a random position, µs a file | 4.7–5.4 | 5.8–6.8 | 7.1–8.3 |
| a path's last 10 changes, µs | 9–10 | 8–13 | 9–10 |

In the short history most chains have not reached their limit, so the long one gives the steady cost. Ingestion, reads and builds are at about twice the roofline.

### Reads during a burst, on 2 cores

`-bench Campaign/Burst -slots 11 -edits 50000`: 11,000 puts and 5,500 uncached reads a second for 20 s, open loop. Each read also spins for 90 µs, in place of its network and TLS.
The process uses 1.0 to 1.15 cores, of which that spin is 0.5. The median is 0.25 ms in every row.

| Background work | p99, ms | p99.9, ms |
| --- | --- | --- |
| no puts at all | 3.1, 3.1, 3.1 | 14, 6, 7 |
| not paced | 30, 23, 25 | 56, 49, 41 |
| a sleep of 50 µs after each 1 ms (two series) | 24, 15, 21; 19, 41, 12 | 46, 32, 61; 71, 83, 44 |
| that, with chains of 32 | 35, 30, 30 | 59, 57, 54 |
| that, with a pointer for each record in the memory tables | 24, 19, 23 | 69, 54, 70 |
| that, without the reused buffers | 22, 18, 44 | 49, 45, 84 |
| that, with `GOGC=2000` | 11, 35, 15 | 25, 79, 35 |
| that, and `runtime.Gosched` | 21, 18, 12 | 36, 40, 24 |
| **a sleep of twice the work** | 12, 13, 9 | 32, 25, 21 |
| that, and `runtime.Gosched` | 10, 17, 16 | 32, 39, 37 |

I blamed the garbage collector, and removed the memory tables' pointers. That saved 0.05 cores and little of the tail. Limiting each
background goroutine to a third of a core halved the p99. The limit is lifted when flushes or shortening fall behind. What remains was not
isolated; one whole copy of a large file, and the sort before a flush, are still single steps.

## Wrong guesses

- I expected the tables' position ranges to keep an old read away from newer tables. But every snapshot of content has some file from the first import, so its range
  covers everything: a read in the middle of a test's history opened 28 tables. Later snapshots are now tried last.
- Content first counted against the feed's capacity like rows. An import then would have stopped the rows, and with them all reads at new positions. Content now waits at 70% of the budget.
- A snapshot first copied a chain only to its first missing delta. After a crash had lost one delta, eviction would then have taken the whole copy behind it, and a read would have fetched the file's entire history.
- Random crashes in the model test missed two of eight deliberate faults: deleting a table that the manifest still names, and omitting the flush of the directory. A test that crashes at every write finds both.

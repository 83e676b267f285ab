# The slot store

## Problem

An indexer of 2 cores owns about 11 slots. In a burst it ingests 10,000 puts a second with their content, and serves 5,000 reads and its share of a build.
A slot must be movable as files, a build must cost the same after a night as after a minute, and content must not fill the disk.
[The format](../docs/formats/slots.md) is the result.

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

## Wrong guesses

- I expected the tables' position ranges to keep an old read away from newer tables. But every snapshot of content has some file from the first import, so its range
  covers everything: a read in the middle of a test's history opened 28 tables. Later snapshots are now tried last.
- Content first counted against the feed's capacity like rows. An import then would have stopped the rows, and with them all reads at new positions. Content now waits at 70% of the budget.
- A snapshot first copied a chain only to its first missing delta. After a crash had lost one delta, eviction would then have taken the whole copy behind it, and a read would have fetched the file's entire history.
- Random crashes in the model test missed two of eight deliberate faults: deleting a table that the manifest still names, and omitting the flush of the directory. A test that crashes at every write finds both.

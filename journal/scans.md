# Diffs and listings that cost what they return

## Problem

Tables are ordered by path, so a diff over 1,000 positions read every row of each layer that overlapped them. A listing opened every table of every partition, twice,
and first sorted the new names of each memory table, which copies its whole order.

## Decision

Each local table of rows ends with [a summary](../internal/server/indexer/slotstore/doc.go): a Bloom filter of its directories and, in a layer, the keys of its writes again, in up to 128 chunks of positions.
A memory table links the names of each directory, and lists its writes by position. All of it is derived while a table is written. So purges, merges and copies needed no change,
the manifest and the archive keep their formats, and a table without a summary is scanned as before.

| Option | Why not |
| --- | --- |
| Pebble's block properties, with each block's positions | The paths of a block were written at unrelated times, so every block spans the layer. |
| The changed paths from the resolvers' blocks | Each group would fetch and decode all blocks, or the client would make a second round of calls. |
| An index in memory, built by the first diff | That diff, and every one at an old position, still scans the layers. |
| Whole rows in the index | It would spare a diff in the past one of its two lookups, and make the rows on disk about 60% larger. Not built. |

## Measurements

`go test ./internal/server/indexer/slotstore -run NONE -bench Scans`, without cgo: 2 million files in directories of 10, and 2.3 million edits of random files.
Times are for the stores of all groups together, without the network. The machine was shared.

| One run each, side by side | 1 group: before | after | 16 groups: before | after |
| --- | --- | --- | --- | --- |
| diff of the last 1,000 positions, ms | 551 | 11.8 | 371 | 11.2 |
| diff of any 1,000 positions, ms | 507 | 25.6 | 606 | 19.6 |
| children of a directory of 10 files, µs | 1,132 | 350 | 8,683 | 992 |
| children of one of 100 directories, µs | 2,817 | 394 | 10,325 | 2,518 |
| subtree of 10 files, µs | 752 | 2,130; 538 | 5,367 | 1,435 |

The 2,130 includes the first sort of the memory tables, which an earlier diff had done in the old code; the 538 is from a run in which it had too.
Three earlier runs of the diff at the head took 10.1 to 11.6 ms.

A diff at the head is now one lookup for each path, of its earlier entry. In 2 million files that block is not cached, and costs about 10 µs: a read, a checksum, decompression and a seek.
A diff in the past needs a second one for the new row. That is the limit of this layout; smaller blocks would lower it, and enlarge every index.

- Reading row blocks into reused buffers, as content already was, took a past diff from 28.7 to 22.3 ms and a listing from 483 to 353 µs (one run each, side by side).
- The first version sorted all writes of a range, whatever the prefix. A diff of one component over 100,000 positions then took 31 ms with 16 groups, against 3 before. The list of writes now serves only 8,192 positions.
- A receipt other than an agent's last opened a cursor, which sorted the memory table. It is now a lookup.

## The listing's target of 300 µs is not met

With 32 real indexers and 200,000 files, a listing of 10 through the gateway cost the indexers 9,584, 8,763 and 8,877 µs before, and 2,432, 1,945 and 2,188 after.
One client asked in turn, so each of the 16 calls woke an idle process. That is about 135 µs a call, of which the store takes at most 60.

Fanning out cannot reach it, because each of 16 calls would have to cost under 19 µs with its socket. Rows keyed by the directory were not built, so these are calculations:

| Rows in the directory's slot | Calls for 10 files | Cost of a save |
| --- | --- | --- |
| none, as now | 16 | none |
| names | 1, and then 7.6 on average for the entries | none for an edit |
| whole entries | 1 | a second row for each file, in the feed, on three members and in the archive |

Only whole entries meet the target. They also change the feed, the archive's tables and collection, and stored slots would have to be rebuilt or keep the fan-out.
On 100 servers the reads of files decided the indexers' load, so the time went [there](overloaded-group.md).

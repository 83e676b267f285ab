# The resolver's live state

All figures are from one shared 32-core AMD EPYC virtual machine with other work running (load average 25 to 68), so
compare them only within a table.

## Problem

The resolver is the one serial stage that every change passes. At 250,000 changes/s it has 4 µs for each, parsing and
three SHA-256 calls included, over 2 to 20 million files.

## Decisions made on paper

- Files are keyed by a 128-bit hash of the path under per-process seeds. No path is stored, so an entry has a fixed size
  and no pointer. The price is that the resolver cannot name a file below a directory, so that winner comes from the index.
- The entry holds the file's term of the tree digest instead of its content hash. That saves one SHA-256 for each edit.
- Paths are hashed in chained 256-byte chunks. Hashing every ancestor from its start would be quadratic: about 8 GB of
  input for one valid change of 2,000 paths with 2,048 components each.

## First version: Go's map

`map[[2]uint64]file`. I expected a lookup to cost 100 ns. In `BenchmarkHistory` with 2 million files, `Resolve` took
2.4 µs a change, and `matchH2`, the load of a group's control word, was the third-hottest function of the whole indexer:
these are cache and TLB misses. The whole benchmark ran at 175,000 changes/s. A change that created 100,000 files took
170 ms, during which no other agent gets an outcome.

## What replaced it

1. A linear-probing table of 64-byte slots, in 512 shards that grow one at a time.
2. Directories are listed once for each change, ahead of time for a large one. Before, each created file hashed and
   looked up all its ancestors twice, and a losing change undid its counts.
3. The indexer parses 16 changes, touches their slots, and only then resolves them, so the misses overlap.

Three rounds, with the three builds running at the same time in each:

| Build | `BenchmarkUniformEdits`, ns a change | `BenchmarkLargestChange`, ms |
| --- | --- | --- |
| Go map | 1,854, 2,274, 1,874 | 240, 199, 192 |
| 1 and 2 | 1,732, 2,149, 1,508 | 105, 98, 74 |
| 1, 2 and 3 | 1,416, 1,728, 1,243 | 110, 103, 81 |

The table alone gains little on single edits (6 to 20%); its value is that the address is known in advance, which makes
step 3 possible (a further 18 to 20%). Steps 1 and 2 were not measured apart.

A profile then showed a second miss for each absent file, on reading the free slot again. Returning one shared empty slot
took the largest change from 82 ms (one run) to 62, 50 and 49 ms, at the same load.

## What remains

Those 50 ms still delay every other outcome. Parsing and hashing are already off the serial path: a large header is
prepared before its cut is requested. The rest is two passes of misses over 100,000 random slots. Huge pages, or one
goroutine for each group of shards, might shrink it. The second halved it later: see `isolation.md`.

## Deep paths

The resolver counted the files below every directory, and two bytes of a path can name one. 100 changes of 100 files, each 2,000 levels deep, made 20 million counts.

| Option | Verdict |
| --- | --- |
| Limit the depth | Rejected: stored changes would get other outcomes. |
| A compressed trie of all paths | Rejected: ordinary files would pay for pointers and path bytes. |
| Count 16 levels, and keep the paths of deeper files in a B-tree | Chosen. Directory rows end at that depth too. A copy-on-write clone gives the resulting tree, and the snapshot. |

One run each of that load, on a busy machine, with two indexers that resolve: the first one's peak memory fell from 3.1 GiB to 476 MiB, and the CPU time of both from 87 s to 4.4 s.

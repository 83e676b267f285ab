# The index's layout and Pebble's settings

Figures are from `go test ./internal/index -run NONE -bench History -benchtime Nx` on one shared 32-core AMD EPYC virtual
machine, with cgo, a warm page cache and other work running. Each is one run. The workload has 4,000 agents, one file for
each change, 50-byte paths, random content hashes and 2% conflicts. CPU time covers the generator (about 0.6 µs), the
resolver, the writer, flushes and compactions, but no network.

## Problem

A night has 576 million changes. A list of 50,000 files must take 300 ms at any position, restart time must not grow, and
the index must take 250,000 changes/s at under 10 µs each. The obvious layout has three rows for each change (by path, by
position, by agent), two of them random, and all versions of a path side by side.

## Layout

- **Changes go in blocks** of 8 KiB. The history hash is recomputed from the start of the block.
- **Positions by agent** stay in memory until the epoch ends, and are then written as runs. That leaves one random row for
  each operation; a deletion has a second, so that a conflict finds its winner with one seek.
- **Keys start with an epoch** of 2^20 positions, and a snapshot of the tree is written now and then. A read visits only
  the epochs since the last snapshot, and compactions leave old epochs alone.

Only the last of these was measured against its alternative. `-epoch-length 4000000000` gives the plain (path, position) layout:

| Files, changes | Layout | List 50,000, worst of 10 | Restart | CPU a change | Bytes a change |
| --- | --- | --- | --- | --- | --- |
| 50,000, 8 million | plain | 1,516 ms | 5.2 s | 9.4 µs | 165 |
| 50,000, 8 million | epochs | 262 ms | 0.6 s | 8.2 µs | 170 |
| 2 million, 10 million | plain | 105 ms | 8.5 s | 10.8 µs | 171 |
| 2 million, 10 million | epochs | 105 ms | 3.6 s | 9.0 µs | 188 |
| 2 million, 20 million | epochs | 128 ms | 4.5 s | 9.0 µs | 186 |

Plain is fine while files have few versions, and misses the list target fivefold at 160 versions each. (Its restart times
are overstated: one endless epoch also means replaying every block for the agents' positions.) Epochs cost up to 17 bytes
a change for snapshots, and a path's history takes two seeks for each epoch (3.9 ms at 20 million changes). Restart time
is a sawtooth: it reads one snapshot and up to four times as many newer rows.

At 20 million changes: 400,000 changes/s, point read p99 0.3 ms, a diff across 100 changes in at most 13 ms, an unfiltered
history at 430,000 changes/s, and an agent's 5,000 changes in 650 ms. Longer histories were not run here. The two
2-million-file runs with epochs predate the record lengths of outcome-delivery.md, which add about 2 bytes.

## Bytes

I estimated 172 bytes a change and measured 186 to 188. Hashes are over 100 of them and do not compress: the content hash in the
block, in the version row and in a quarter of a snapshot row, and the tree digest. I had planned to recompute the digest
too, but that needs the replaced file's term, a random read for each operation of every history scan. So 100 million
changes over 2 million files should take about 19 GB.

## Pebble's settings

4.5 million changes over 2 million files. The base is 32 MiB memtables, snappy and a level-0 threshold of 4. These runs
used the first, slower resolver, and ran four or five at a time, so compare only within a group.

| Load average | Change from the base | CPU a change | Write amplification, with the log | Bytes | Longest queue |
| --- | --- | --- | --- | --- | --- |
| 21 | none | 16.2 µs | 2.80 | 184 | 6 MiB |
| 21 | blocks in blob files | 15.2 µs | 2.75 | 183 | 5 MiB |
| 21 | split files by kind of row | 15.6 µs | 2.55 | 184 | 5 MiB |
| 21 | level-0 threshold 12 | 15.3 µs | 2.43 | 186 | 4 MiB |
| 85 | Pebble's defaults | 18.7 µs | 4.10 | 183 | 96 MiB, full |
| 85 | 8 MiB memtables | 17.6 µs | 2.49 | 184 | 5 MiB |
| 85 | no compression | 17.0 µs | 3.64 | 268 | 4 MiB |
| 85 | MinLZ | 15.7 µs | 2.80 | 182 | 4 MiB |
| 85 | row-oriented blocks | 15.0 µs | 3.06 | 180 | 5 MiB |

Kept: the split, threshold 12 and MinLZ. No single setting moves CPU by much more than the noise, but the defaults fill
the queue, which would have reached the outcomes. I had expected compactions to dominate. With epochs they rewrite little:
of the final write amplification of 2.2, the log and the flush account for 2.

Rejected:

- Blob files and row-oriented blocks: no clear gain. The first is experimental, and the second selects an older table format.
- zstd for blocks (2.4 million changes, 1 million files): 189 bytes against 196, but 10.8 µs against 8.3 µs.
- No write-ahead log (not measured): a killed indexer would need up to a memtable of headers from the log servers again,
  so it could not restart while one shard is down.

The two runs of the zstd comparison, at about 350,000 changes/s, logged write stalls ("memtable count limit reached"). The
queue reached 22 MiB with MinLZ and 50 MiB with zstd, of its 96, so resolving did not wait.

## In a cluster

The target of 10 µs holds for the index alone and for a rebuild, but not for live traffic. With `cutlog bench --rate 120000
--files 1000000 --file-size 64` for 12 s, each indexer used 17 µs a save. In a 4 s profile, resolving and sending outcomes
took 18%, the writer 15%, flushes and compactions 27%, a snapshot 12% (it scans the whole tree, and this short run
included one), and receiving messages 10%. Batches are smaller than in the benchmark, and the caches are shared with ten
other processes.

At 160,000 saves/s an indexer takes 12 µs a save. A 5 s profile there had no simple gain left: resolving 31% (parsing and hashing 10%), the writer 19% (the skip list 9%), flushes and compactions 19%,
and receiving 17%. No function had more than 7%, except system calls with 10%. Storing large blocks in parts, and the other changes of [isolation.md](isolation.md), cost an ordinary save nothing:
two indexers took 24.3, 24.3, 24.4 µs before and 24.2, 24.3, 24.6 after, alternately, with 0.5 to 1.8 cores stolen.

# An indexer's processor time in a burst

## Problem

Indexers are 60 of the 100 servers, and saturate first. There, cutlog's own time is about 800 µs for a save. Beside the reads, the profile of a burst had a snapshot of the archive and the collector,
and the archive sent several times the bytes that it stored. In one run no checkpoint committed for 150 s.

## Method

One group of two indexers, with `GOMAXPROCS=2`, TLS and 100,000 files of the campaign profile, as an indexer of the full campaign holds. 400 agents offered 800 to 1,000 saves/s.
Servers and agents shared four cores of a busy 32-core AMD EPYC, and the data was in memory. A figure is the sum of both indexers over the last 40 s. Every run verified.
Processor times of equal runs differ by a tenth there, so counts are the better evidence.

**The profile is flat.** Sockets and the scheduler take a third. Point reads take 17%, tables' writers 11%, the archive 11%, the memory tables 9%, builds 5% and whole copies 3%. Most of each is cache misses.

## Changes

| Change | Why | Gain by itself |
| --- | --- | --- |
| A pack reuses its buffer of 32 MiB, and so do the read-back and the archive's cache. | Growing the buffer by `append` was 38% of all allocations. | Writing into packs fell from 5.5% of the profile to 0.7%. |
| A content snapshot of the archive waits until the tables have three times the bytes of the live files. | Without an earlier snapshot, one was due after 8 MiB. So each import was downloaded, uploaded, and read back twice, in the first minutes of the campaign. | In the 11 minutes after an import: 1,170 to 768 bytes uploaded for an edit, and 1,682 to 876 downloaded. |
| Layers with a mean above 16 MiB are not merged. | After a snapshot, its generation was merged up to 128 MiB. At the campaign's 60 MB a layer, that transferred each byte four more times to halve the entries. | In 17 minutes with a snapshot, and layers of 28 MB: 1,684 to 1,157 bytes uploaded for an edit, and 3,125 to 2,085 downloaded. The catalog has 74 entries, not 41. |
| The cache of chains | A much-edited file lies in several layers, and each costs an iterator and a block of 16 KiB. | With 256 MiB, in a pair of indexers of one group: half the bytes read from files, and 30% less time in reading chains, or 6% of the process. In another run the gain was within the noise. |
| The collector's headroom is the allocations of the last 16 s, not four times those of the last second. It still ends at 1 GiB. | The headroom fell after each checkpoint. That started a collection, and released pages that the next checkpoint touched again. | Not measured apart from the buffers. |
| A lookup of a row always fills the block cache. A memory table finds names in a flat hash table. | One lookup in 16 filled the cache. A Go map takes four dependent loads. | Lookups of rows fell from 4.5% of the old profile to 4.0%, and those of names from 4.7% to 3.7%. |
| Merges and snapshots take a twentieth of a core while the machine is 70% busy, for up to two minutes. An upload takes two thirds after 20 s. | All took a third: too much for work that can wait, and perhaps too little for a job whose delay enlarges the next. | **No gain was shown.** With both indexers saturated on a part of one core, checkpoints committed about every 20 s, before and after. |

The archive's bytes are from `go test ./internal/server/indexer/slotstore -run NONE -bench Archive/Jobs -slots 51 -files 2900`, with `-edits` 25000 and 40000, one run each.
So the downloads on the cluster were rewrites and read-backs. The stall of the checkpoints there was not reproduced, and its cause is unknown.

The cache of chains is only a copy of what the same partition's tables gave, since its last purge. Jobs of the archive do not read it, so no proof depends on it.
It holds no chain that is too long, which spares it any invalidation: a whole copy is only made for such a chain.

## Results

Three alternating runs of b452fade and 8c3d9898, at 800 saves/s, in the second minute after the import. The archive is a directory.

| For each save | Before | After |
| --- | --- | --- |
| both indexers' processor time, µs | 708, 684, 652 | 580, 646, 601 |
| of that in the kernel | 210, 223, 180 | 137, 158, 147 |
| bytes read from files and sockets, KB | 102, 102, 103 | 50, 53, 53 |
| bytes written to both, KB | 75, 75, 76 | 66, 68, 68 |
| page faults | 3.4, 3.7, 3.9 | 0.2, 0.6, 0.2 |
| the uploader's allocations, KB | 128, 129, 127 | 39, 41, 39 |
| its collections in 40 s | 7, 7, 8 | 2, 2, 3 |
| p99 of a save, ms | 180, 62, 65 | 56, 78, 97 |
| **resident MiB: the uploader** | 783, 1,010, 873 | 1,128, 925, 1,050 |
| **its peer** | 423, 422, 418 | 915, 651, 658 |

**The gain is about a tenth, and far from the 250 µs that a save needs.** It costs 150 to 300 MiB. Much of it is the snapshot after the import, which a long night has only once.
What stands in the way: sockets, TLS and scheduling take over a third, and no function of the store takes more than 5% by itself. A read that misses the caches pays for two of Pebble's iterators and a block from the page cache.

## Memory over seven nights

[Those runs](seven-nights.md) left open why an indexer's resident memory rose while its live heap did not. With cgo, which a plain `go build` uses and a release does not, Pebble's block caches lie outside Go's heap.
They fill slowly, because few cursors admit blocks. These are periods of 50 s at 15,000 small saves/s, for the uploader, at b452fade and without collections:

| MiB | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| with cgo: outside Go's heap | 79 | 222 | 260 | 266 | 296 | 306 | 339 |
| with cgo: live heap | 119 | 239 | 311 | 237 | 215 | 245 | 255 |
| without: outside Go's heap | 24 | 29 | 20 | 21 | 29 | | |
| without: live heap | 234 | 441 | 446 | 473 | 470 | | |

The nights' live heap of about 200 MiB matches a build with cgo. That explains perhaps a third of their 900 MiB of growth. The collector's headroom varies by up to 1 GiB with the allocations, and may be the rest, but that was not shown.
The growth of the p99 was not examined.

## What failed

- **A larger cache of chains.** I expected most reads to hit it. But the campaign's edits have a long tail over the whole tree, so in a short run most reads of tables are a file's first.
  With 256 MiB and chains from two parts, resident memory rose from 570 to 860 MiB. It now has 128 MiB, of which 96 come from the cache of content blocks, and chains from three parts.
- **Huge pages.** One member of a group marked its heap with `MADV_HUGEPAGE`, and got them for 125 of 434 MB. It took 320 µs a save against its peer's 286. In a run where the call missed the heap, the same two took 328 and 300.
- **A thrashing read-ahead** was my guess for the downloads: a snapshot reads 1.5 GB through a cache of 128 MiB. Dropping the chunks behind the scan changed nothing (3,144 and 3,125 bytes an edit). It stays, because a rewrite no longer fills that cache.

## Calculated, and not built

A kilobyte that an indexer sends costs its machine about 11 µs. A whole copy of 60 KB costs about 600 µs, and each member then serves it about 15 times.

- zstd's default level saves 1 KB of those reads, or 165 µs, and costs 60 to 400 µs.
- Whole copies twice as often save about 4 KB a read, or 660 µs, for the 600 µs of the further copy.

So the 15 KB of a read are near their optimum for an indexer. Only a base in the reader's cache removes them.
A rewrite reads its files back twice, and a snapshot reads the archive and not the local tables. Both are rules of safety, and stay.

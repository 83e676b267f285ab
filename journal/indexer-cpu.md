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
| Layers with a mean above 16 MiB are not merged. | After a snapshot, its generation was merged up to 128 MiB. At the campaign's 60 MB a layer, that transferred each byte four more times to halve the entries. | See below. |
| The cache of chains | A much-edited file lies in several layers, and each costs an iterator and a block of 16 KiB. | With 256 MiB, in a pair of indexers of one group: half the bytes read from files, and 30% less time in reading chains, or 6% of the process. In another run the gain was within the noise. |
| The collector's headroom is the allocations of the last 16 s, not four times those of the last second. It still ends at 1 GiB. | The headroom fell after each checkpoint. That started a collection, and released pages that the next checkpoint touched again. | Not measured apart from the buffers. |
| A lookup of a row always fills the block cache. A memory table finds names in a flat hash table. | One lookup in 16 filled the cache. A Go map takes four dependent loads. | Each is within the noise. |
| Merges and snapshots take a twentieth of a core while the machine is 70% busy, for up to two minutes. An upload takes two thirds after 20 s. | All took a third: too much for work that can wait, and perhaps too little for a job whose delay enlarges the next. | Not measured on small machines. |

The cache of chains is only a copy of what the same partition's tables gave, since its last purge. Jobs of the archive do not read it, so no proof depends on it.
It holds no chain that is too long, which spares it any invalidation: a whole copy is only made for such a chain.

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

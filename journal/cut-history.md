# What a cut writes

## Problem

With 4,000 agents, most entries of a cut hold one change, so any work per entry is work per save, on every sequencer.

## Decisions

**One row per cut, and lazy log rows.** Storing each segment's progress with each cut is one key-value write per save. Instead a log's row is rewritten only when
its progress is 16,384 cuts or 1,048,576 positions old, and a restart replays the cuts since. The eager version was not built. A checkpoint of all logs at once was
rejected too: it would hold the mutex for 40,000 writes.

**Permutation.** `BenchmarkApplyCut` (cuts of 250 random logs out of 4,000, a map as the store, a shared 32-core AMD EPYC), alternating runs:

| Sort | ns per change |
| --- | --- |
| whole entries, with a comparator that hashes both logs | 430, 390, 434 |
| one integer per entry (32 bits of hash, 32 of index), then a copy | 309, 300, 291 |

The gain is 28%. At 0.3 µs per change and sequencer it was left there.

**Encoding.** A cut is stored as it is sent: 8.7 bytes per change in that benchmark, before the store's compression. Storing only (segment, count) would take 3, but a
reader would then need the segment rows and a replay to find each entry's first sequence. Pages for a lagging indexer would stop being plain scans, to save about
3 GB in a night of 576 million changes. It was not built.

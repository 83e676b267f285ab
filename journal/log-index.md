# The log server's index: a row for each segment, file and 64 sequences

## Problem

A read names (segment, sequence). A night has 576 million records, memory and restart time must not grow with them, and index work must
stay off the save path, including its flushes: on a 4 ms disk each one delays a group commit.

## Options

| Layout | Verdict |
| --- | --- |
| A Pebble row for each record, written on the save path | Rejected on paper: a memtable insert under every save, and a key of about 17 bytes each. |
| A sorted index beside each file | Rejected on paper: a long-lived segment spans thousands of files, so a lookup needs a second index of which file to open. |
| Rows keyed by the first sequence of a run | A repaired record starts a run inside an older one, so a lookup cannot stop at the nearest key. |
| **Rows keyed by (segment, sequence / 64, file), written when a file is finished** | Blind, idempotent writes; a lookup reads one bucket, newest file first. |

Pebble runs without a write-ahead log, because the log files are one. Until a file is finished, a map in memory locates its records.

## Measurements

`BenchmarkStore`, 1 million records of 1.3 KB, uniformly random reads from the page cache, on a busy machine:

| Segments | Index bytes a record | Read, µs |
| --- | --- | --- |
| 4,000 | 6.2 to 6.7 | 7.7 to 8.0 |
| 40,000 | 8.4 | 11.1 |

The index lookup is about 60% of a read, so I tried Pebble's settings (850,000 records, 4,000 segments, two runs, the three at once):

| Setting | Read, µs | Bytes a record |
| --- | --- | --- |
| **row blocks, compaction at 8 L0 files** | 8.1, 6.9 | 6.8 |
| columnar blocks | 8.2, 6.0 | 8.1 |
| columnar blocks, compaction at 4 L0 files | 7.7, 6.4 | 8.2 |

Neither gain exceeds the noise, and the second costs more background flushes. One core already reads over 100,000 files a second.

A finished file costs 4.6 background flushes (`TestBackgroundFlushesAreFewForEachFile`, with a tiny index; a compaction adds one for each 64 MiB table).
At 20,000 saves/s of 1.3 KB a file fills in 5 s, so that is under 0.4% of a 4 ms disk's flushes. A server killed with 136 MB unindexed was
ready again in 0.7 s. A graceful stop indexes everything, and the next start scans nothing.

Not measured: reads from a cold disk, and an index of 100 million records or more.

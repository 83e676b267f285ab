# Large records have a group commit of their own

## Problem

A change may be 256 MiB. In one group commit, every small record that arrives meanwhile waits for all of it.

## Options

`BenchmarkSmallRecordsBesideLargeOnes`: one small record a millisecond, in a closed loop, while three records of 256 MiB are stored.
Three alternating runs on a busy machine. The first two rows are one-line edits of the store, not committed.

| Design | Small flush p50, ms | p99, ms | Longest, ms |
| --- | --- | --- | --- |
| one group commit | 254, 314, 350 | too few samples | 349, 681, 707 |
| a second appender with its own files | 0.6, 0.6, 0.9 | 10.9, 3.7, 4.0 | 84, 83, 127 |
| **the same, with writeback after each MiB** | 0.9, 0.9, 1.3 | 3.6, 2.9, 3.8 | 6.9, 5.1, 5.5 |

A separate file is not enough: its one flush queues 256 MiB at the device, and the small flush waits behind that. Starting writeback
for each MiB, and waiting for the previous one, keeps the device queue short. The large record took 250 to 500 ms with it and 225 to 470 without.

Chunks interleaved in the shared file were rejected on paper: a record would have many extents in the index, and would take
256 flushes, or a second on a 4 ms disk.

The chunks are now 256 KiB; [isolation.md](isolation.md) has that measurement.

## Consequences

- Two appenders could store a segment's records out of order. The replica submits a record of the other size class only once the
  segment has nothing in flight, which costs that agent one flush at each change of class.
- On a disk that flushes one at a time, a stream of large records would take every second flush. The large appender pauses after
  each flush for four times its duration, up to 20 ms. This was not measured by itself.
- A payload above 32 KiB has a checksum for each 4 KiB (0.1% more bytes), so reading one file of an import reads one or two blocks.

End to end, `cutlog bench --rate 20000 --large-save-size 104857600` still showed other agents waiting up to 757 ms. The load generator's
own send delay was 701 ms in that run, and the slowest batch of the log server that I inspected took under 64 ms, so that stall was in the client process.

# Log files: buffered writes into unwritten preallocation

## Problem

Every save waits for one flush of a log file, and the target of 250,000 saves/s of 1.3 KB is 325 MB/s for each replica:
975 MB/s when a shard's three servers share one disk. A flush into blocks that were never written must also update metadata,
which the usual remedy avoids by writing zeros first. That writes everything twice.

## Measurement

A throwaway program: three writers, each looping over one write and one `fdatasync` on a file of its own. A virtio disk in a
Firecracker VM, ext4 **without a journal**, other jobs on the machine. Three alternating runs; each cell is their range.
The low-load batch is 13 KB (700 flushes a writer), the high-load batch 650 KB (200). CPU is user and system time for one batch.

| Method | 13 KB p50, ms | p99, ms | CPU, µs | 650 KB, MB/s in all | p99, ms | CPU, µs |
| --- | --- | --- | --- | --- | --- | --- |
| buffered, plain append | 0.57–0.67 | 0.9–2.4 | 235–292 | 825–1,384 | 2.1–5.5 | 658–918 |
| **buffered, `fallocate` with `KEEP_SIZE`** | 0.46–0.61 | 0.7–1.2 | 198–264 | 959–1,415 | 2.0–4.4 | 559–866 |
| buffered, `fallocate` | 0.50–0.80 | 0.8–3.5 | 207–348 | 1,266–1,348 | 1.9–2.7 | 620–656 |
| buffered, zeros written 1 MiB ahead | 0.29–0.48 | 1.7–2.9 | 132–236 | 653–716 | 7.5–8.7 | 1,781–2,012 |
| `O_DIRECT`, `fallocate` | 0.42–0.69 | 0.7–3.1 | 174–251 | 1,334–1,716 | 1.8–2.6 | 316–412 |
| `O_DIRECT`, zeros written 1 MiB ahead | 0.25–0.42 | 1.4–2.1 | 90–119 | 855–1,100 | 3.5–4.5 | 503–560 |

## Decision

Buffered writes with `KEEP_SIZE` preallocation, in steps that double from 64 KiB to 8 MiB.

- Zeros gain about 0.2 ms at the median, but the flush that carries them sets the p99, and buffered they miss 975 MB/s.
  I had expected to need them at low load and to switch by rate; the p99 column removed the reason.
- `O_DIRECT` saves about 0.3 ms of CPU for 500 records: 0.6 µs a record and replica, of about 7 µs that a log server spent on each
  in a saturated `cutlog bench` run. It gains at most 0.2 ms of latency. In exchange every read of recent content would go to the
  disk, or need a cache of our own, and builds and gap fill read mostly recent content. It was not built into the store.
- The three unwritten variants are within each other's noise. Preallocation stays because it reports a full disk before the write.
  An idle server's directory takes 24 KiB.

The store itself (`BenchmarkStore/append`, one writer, 1,000 records of 1.3 KB in flight) gave 256 and 537 MB/s in two runs alone.
With three at once it gave 242 to 250 MB/s each in one run and 433 to 465 in the next. The slow runs came first both times; I suspect
the VM's first touch of new page-cache memory, and did not confirm it. So 325 MB/s a replica is reached, but not in every run.

Not measured: ext4 with a journal, and XFS, where converting unwritten extents costs a journal commit and zeros may gain more.

## Telling damage from a torn tail

Stopping at the first bad checksum would turn one flipped bit into the loss of the rest of the file. Each entry therefore carries the
offset at which its batch began. A batch is written only after the previous flush returned, so a valid entry proves that everything
before its batch was once durable. Damage inside the very last batch still looks torn. That is safe for one fault, because a restarted
replica's answer to a seal never shortens a log by itself.

A wrong turn: after a failed flush, the first version still handed the file to the checkpoint. The test of a process kill found the
index claiming a shorter file than the one on the disk, in 23 of 30 runs. It lost nothing acknowledged, but a failed store now writes nothing more for that file.

## Bounding the page cache

Two runs of 30 s at 120,000 saves/s had a p99 of 1,016 and 746 ms. After 21 s the kernel's page initialization was 30% of a log server: the cache had grown into memory that the virtual machine had never touched,
at 11 to 16 µs a page. Dropping old files from outside gave 60 ms. So the store now drops each finished file once (`FADV_DONTNEED`), when 2 GiB of newer ones follow it. Pages that readers load again stay.

| Machine, 30 s at 120,000/s | p99 without a bound, ms | With 2 GiB | With 512 MiB |
| --- | --- | --- | --- |
| Just after other jobs had written 52 GB, alternating | 22, 25, 32 | 152, 30, 35 | |
| The same machine, earlier | 1,016, 746 | 69 | 113 |
| A second, with 32 GiB touched | | 20, 2,130, 1,917 | |
| A third, fresh, with up to 5 cores stolen | 1,737 | 3,146, 4,391, 3,572 | 721, 573 |

**The bound did not make the load sustainable everywhere.** Where memory is already backed it gains nothing. On the third machine it kept the kernel's CPU level, at 2 to 3 cores where the unbounded run rose to 4.7 (the very first run
still paid for filling the 2 GiB). But a second cause appeared: the disk's mean write time rose from 0.4 ms to 4 to 8 ms, and its rate fell from 760 to about 500 MB/s. That began after 21 s with 2 GiB and after 27 s with 512 MiB, in every run.
My guess is that the host buffers the disk in memory that it shares with the guest; I could not see the host. A smaller bound only postpones it, and sends builds to the disk sooner, so 2 GiB stays.

A build of 50,000 files beside 20,000 saves/s, one run each, with the bound at 1 MiB so that every finished file is dropped: the slowest, which I take to be the first, took 414 ms against 203, and the median 195 against 182. The target is 1 s.

## O_DIRECT in the store

Once the disk was the limit, the first table's 1,334 to 1,716 MB/s made `O_DIRECT` worth building. Commit b1d0ccc writes a batch's whole pages directly, and the partial pages at both ends through the cache, so the format is the same.
Three alternating rounds of 5 s, all verified:

| Offered | Writes | Applied/s | p99, ms | Log servers' CPU, µs |
| --- | --- | --- | --- | --- |
| 200,000/s | buffered | 169,000, 159,000, 152,000 | 70, 104, 105 | 26, 25, 25 |
| | direct from 64 KiB | 159,000, 149,000, 138,000 | 80, 133, 156 | 26, 26, 26 |
| 230,000/s | buffered | 156,000, 135,000, 162,000 | 233, 258, 145 | 22, 21, 22 |
| | direct from 64 KiB | 117,000, 148,000, 137,000 | 479, 197, 252 | 26, 22, 24 |
| 20,000/s | buffered | p50 4.7, 4.8, 4.5 ms | 7, 7, 7 | 119, 120, 121 |
| | direct from 8 KiB | p50 4.9, 5.1, 4.7 ms | 7, 8, 7 | 115, 116, 115 |

It lost or tied everywhere but in 4% of the log servers' CPU at 20,000/s, and was removed. This variant pays a second round trip to the disk for the partial pages; one that pads the last page would not, and was not built.

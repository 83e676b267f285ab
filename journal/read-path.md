# Bulk reads: ordered batches, a budget that nobody waits for, bounded decoding

## Problem

A build must list and read 50,000 files in 1 s, 200 builds must reach 200,000 files/s, and neither a
slow reader nor many fast ones may hold up saves. All figures are from `cutlog dev` on a 32-core machine
that other work kept at a load average of 22 to 46, so only alternating pairs are comparable. Files are
4 KiB of source, one record each, and the cache is off.

## First version

Batches of 512 files, 16 ahead of the consumer.

| Operation | Time |
| --- | --- |
| Go: list 50,000 files | 76 ms |
| Go: list and read them | 232, 263 ms |
| Go: read 5,000 files of 55 KB, chains of 0 to 12 | 297 ms |
| Go: point read | p50 1.5 ms, p99 2.8 ms |
| HTTP: `/v1/tree`, `/v1/archive` of the 50,000 | 117 ms, 353 ms |
| HTTP: point read at the head | p50 2.6 ms, p99 4.5 ms |
| CLI: `ls`, `archive` of the 50,000; `head`; `cat` of 100 MiB | 120, 309, 18, 379 ms |

A file costs the client 31 to 41 µs, the log servers 10 µs and the indexers 2.5 µs. In the client's profile, zstd
takes 61% and SHA-256 11%, so little is left to gain outside the decompressor.

## Changes, each by itself

**Pooled decoders.** One shared zstd decoder hands out its workers through a channel, on which thousands
of goroutines queued. With 200 builds, in thousands of files/s: shared 205, 186, 221; `sync.Pool` 237, 247, 240.

**Bounded decoding.** I expected the Go scheduler to be fair enough. It is not: with 200 builds, saves from the
same process waited behind the runnable decoders. A gateway that serves archives and saves has that mix. Now at most
half the cores plus one decode batches, and single reads bypass the limit. With
`cutlog bench --agents 500 --files 50000 --file-size 4096 --rate 10000 --duration 4s --builds 200 --build-files 5000`:

| | Outcome p50, ms | Outcome p99, ms | Thousands of files/s |
| --- | --- | --- | --- |
| unbounded | 401, 242, 356 | 1,229, 918, 901 | 629, 514, 423 |
| bounded | 12, 18, 15 | 174, 287, 160 | 450, 325, 352 |

The limit costs 17 to 37% of the read throughput, which stays above the target.

**Not met here.** With one build in place of 200, outcome p99 was 22 ms, so 200 unthrottled builds on the
servers' own cores do far more than double it. In that run a build of 50,000 files took 203 ms at p50 and 290 ms at
most, and point reads had a p99 of 15.6 ms against the target of 5 ms. An earlier run at a load average of 62 gave 717 ms and 44 ms.

## Memory

A limit per stream alone grows with the number of streams, and a shared limit that streams wait for lets
stalled consumers block the rest. So each stream owns one batch, and takes more from a shared 256 MiB only if it is free.

## The cache

Callers get copies, because an edit in place would corrupt a delta base, and deltas from it could never be
decoded. Filling the cache raised the client's CPU from about 40 to 50 µs per file in one run. `DisableCache` avoids that and up to
256 MiB, for programs that read each file once. It is off by default because saves then lose their bases.

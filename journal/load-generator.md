# The load generator

The generator decides what every other figure means. It must not flatter the store, and must not add its own stalls to the latencies.
All figures are from a 32-core machine that other builds and tests shared (load average 2 to 50, given where it matters).

## Content

The peers are measured with random slices of the Go standard library. The generator may not read files of the machine, so it generates an 8 MiB
corpus and slices that. The target was "3.8 times under zstd", but real source has no single ratio: it depends on the size. Fitting 3.8 at 4 KiB
would have given cutlog 17% fewer bytes than the peers in the main comparison. So the fit is to the whole curve (zstd fastest, 3,000 slices each):

| Corpus | 1 KiB | 4 KiB | Source sizes | 55 KB |
| --- | --- | --- | --- | --- |
| Go standard library | 2.32 | 3.15 | 3.86 | 4.16 |
| Identifiers of two dictionary words, one new in five statements | | 4.54 | 5.63 | 6.28 |
| A word and random letters, one new in five statements | 2.72 | 4.62 | 5.69 | 6.36 |
| The same, one new in two statements | 2.58 | 4.08 | 4.86 | 5.32 |
| New at 30% of uses | 2.31 | 3.41 | 3.96 | 4.30 |
| **New at 35% of uses** | 2.26 | 3.26 | 3.79 | 4.09 |
| New at 40% of uses | 2.20 | 3.12 | 3.63 | 3.90 |

The wrong guess was that the vocabulary was too small; random letters alone changed nothing. What counts is how often an identifier is new.
Compression costs about the same too: 34 µs for 4 KiB, against 34 to 39 µs for real source.

Sizes are log-normal with the mean and deviation of the logarithms of the library's 7,712 files (7.92 and 1.63).

Every save is a new slice with a random first line, so neither deltas nor caches help. `--edit-size` really reads the file first. Generating each
version from (file, edit count) needs no read, but then the client has no delta base, which no real agent lacks.
The reading client has its cache off, because the same process saved the files.

## Bases on many machines

Agents share one table of versions, fed by outcomes, as in the peers' workload. With W workers on one key space, that table is stale whenever another
worker wrote last, so (W-1)/W of the saves would conflict. A read before each save fixes that but adds 20,000 reads a second that the peers do not
have. Each worker therefore owns a range of files, with the Zipf offset divided by W so that the overall skew is unchanged (a test checks 25% on the top 1%),
and 1% of the saves go to shared files. One worker at 20,000 to 60,000 saves/s on 2 million files had 1.0% conflicts.

Workers meet at a barrier in the store, not at a wall-clock time: the tests set clocks apart, and nobody knows how long a preload takes.

## The generator's own latency

`BenchmarkGenerator` answers every save at once, on 16 cores. It includes content, SHA-256 and recording, but not the client's compression and sockets.
Each cell is the p99 of one 3 s run.

| Version | 20,000/s, 4 KiB | 300,000/s, 4 KiB | 500,000/s, 64 B | 1,000,000/s, 64 B |
| --- | --- | --- | --- | --- |
| One recorder mutex (load 2) | 0.55 ms | 51 ms | 128 ms | 1,868 ms, and only 698,000/s |
| 32 recorder buffers (load up to 20) | 0.90 ms | 19 ms | 14 ms | 152 ms |
| And heap ballast (load 20) | 3.8 ms | 64 ms | 1.3 ms | 3.7 ms |
| The same, later (load 36) | 3.5 ms | 0.54 ms | 0.40 ms | 4.7 ms |

The mutex profile put 99.8% of the waiting on the recorder, although its critical section is one append: after a pause, thousands of goroutines
queue on it. Then collections remained: every 210 ms, 6 ms each, mostly scanning 4,000 stacks. The ballast is 24 KiB for each save a second, at most 1 GiB.
Its gain at 20,000/s is not shown; those two runs are worse than the first two, on a busier machine.

Pacing uses a timerfd through Go's poller, because Go's timers are a millisecond coarse. The median delay is 0.1 ms. `nanosleep` was not measured.

## Two faults of the generator that looked like faults of the store

- With a 100 MiB side save, other agents stalled for up to 700 ms, and the send delay showed that it was inside the process. `slices.Grow` clears, and
  `copy` copies, without preemption, so a collection's stop waited for them. With `make` and 256 KiB copies, the longest send delay in alternate runs was 16 and
  115 ms, against 656 and 33 ms before.
- The first HTTP failover declared a gateway dead after one probe of 125 ms. One run at 20,000/s had waits of 9 s before any fault was injected. The likely cause,
  not confirmed, is that a late probe cancelled 2,000 requests, whose reconnections and takeovers made the next probe late. Now a gateway must answer nothing
  at all, saves included, for three probes. In four runs since, the longest healthy wait was 74 to 158 ms.

## A first full run

2 million files, 4,000 agents, 512-byte saves, 30 s at 20,000/s with 10 s at 60,000/s, at load 13 to 36: the preload and the opens took 6.5 s, no save was
refused or unanswered, and the outcome p99 was 57 ms (108 ms in the burst). The history verified in 8.6 s.

# The save path on one machine

performance-1a5332c.md has the machine, the commands and the final figures. The first round ended at commit 46c2531; [the second](#the-second-round) follows it. Runs here have 4,000 agents and 4 KiB saves, last 3 to 8 s, and all verified.
For the first half of this work other jobs kept the load average at 30 to 90, and about half of the experiments measured only that. Later the host stole 0 to 4.5 cores. Few
figures below have three runs; where there is one, it says so.

## Roofline

| Stage | Least work per save | Estimate | Measured at 140,000/s |
| --- | --- | --- | --- |
| 3 log servers | 1.45 KB through a socket, a checksum and the page cache; system calls amortized over hundreds of records | 3 × 3 µs | 30 µs |
| 2 aggregators | three tails in, one header out | 2 × 0.5 µs | 7 µs |
| 3 sequencers | one cut entry; a dozen messages and three flushes for each cut | 3 × 0.5 µs | 13 µs |
| 2 indexers | one random Pebble row and one resolver slot: 9 µs in the index's own benchmark | 2 × 9 µs | 27 µs |
| disk | 3 × 1.45 KB, and about 1.3 KB of index and Raft writes (`vmstat`: 680 MB/s at 120,000/s) | 230,000 saves/s | |
| latency | 2 flushes, and 9 messages in series that each wake a halted virtual core | about 2 ms | 4.5 ms at 20,000/s |
| own connections | 7 messages, each a `write`, two `read`s and a wake-up at about 25 µs in all | 175 µs more | 340 to 490 µs with the agents' side |

## What gained in the first round

The median was good from the start, and the p99 was set by periodic stalls. A timeline of 100 ms windows, and a temporary log line for each slow batch, found them.

| Change | Load | Without | With |
| --- | --- | --- | --- |
| Indexers write their log back every 256 KiB | 60,000/s | p99 54.8, 38.9 ms | 14.2, 17.2 ms |
| Nodes adapt `GOGC` to their allocation rate | 60,000/s | p99 28.7, 19.7 ms; aggregators 31, 29 µs | 14.2, 17.2 ms; 20, 21 µs |
| Log files end at random sizes | 60,000/s | p99 21.0, 16.9 ms | 14.2, 17.2 ms: within the noise |
| A zstd encoder for files under 8 KiB, since removed (one run each) | 120,000/s | generator 114 µs, p99 69 ms | 87 µs, 53 ms |
| HTTP agents without `http.Transport` (one run each) | saturated | generator 217 µs | 125 µs |
| The generator sends from 16 goroutines a core, not 4,000 | 110,000/s | | not measured apart from its earlier collections |
| Everything since the baseline, others' changes included | 20,000/s | p99 70.7, 51.2, 46.6 ms | 40.4, 9.0, 9.6 ms |
| | 60,000/s burst | 115.7, 75.8, 67.6 ms | 69.6, 22.3, 16.3 ms |
| | 120,000/s | 705, 98, 1,442 ms | 135, 17, 117 ms |

- **The indexer's log.** All three log servers had a 20 ms flush every 1.9 s. I first blamed their file switch, which they all made at the same byte, and randomized it. But the period
  was that of a 32 MiB memtable: Pebble flushed the whole unsynced log at each switch, on the shared disk. The random sizes stay, because they cost nothing.
- **The collector.** Receive buffers are never reused, so a node with a few live megabytes allocates hundreds each second. The heap may now grow by a second's allocation, up to 256 MiB. An idle node keeps the default.
- **The encoder.** Compression was half of a writer's CPU. The library's match finder took 45 µs in the cluster and 12 µs in a loop, which I put down to its 256 KiB table being cold. The new encoder has an 8 KiB table
  and predefined entropy tables. In a hot loop it is no faster (23.9 against 23.5 µs), and I nearly dropped it for that. On real source it stores 1%, 2.4% and 5.6% more at 512 bytes, 4 KiB and 8 KiB.
  The library still decodes, and the reference `zstd` 1.5.4 decoded 20,000 of its frames correctly.

## What failed in the first round

| Attempt | Result |
| --- | --- |
| Pacing: client writes 250 µs, log flushes 1 ms, aggregator reports 400 µs apart | 123, 127 and 130 µs a save against 127 at 60,000/s (one noisy run each). Batches were already about that far apart. |
| Huge pages for the Go heaps | 94 and 92 µs against 89 and 91 at 110,000/s |
| 8 shared clients instead of 2 | p99 1,147 against 320 ms at 140,000/s (one noisy run each) |
| 4 generator goroutines a core | the generator stopped at 120,000/s with 4 cores idle |
| `GOMAXPROCS` 2 for log servers and sequencers, 1 for aggregators, 3 for indexers | p99 12.5 and 12.0 against 17.7 and 15.0 ms at 20,000/s. **A gain, but not taken then:** reads and 4,000 connections need more, and I did not test those limits against them. |

Inline writes from the sending goroutine were not built.

That round left the rate at 6.8 times PostgreSQL's at best, with the generator's cores used up. With own connections, system calls were 41% of a log server and `net/http` 29% of the gateway.

## The second round

It began at 5.7 to 6.8 times the best peer, 77 to 103 µs a save, and 172 and 119 ms with own connections. Most figures below are from a second virtual machine that ran nothing else, with 200,000 files,
which is the peers' default. The quiet helped everybody: PostgreSQL rose from 18,600 to 23,700 commits/s, and the old code met both own-connection rows in one run each (66 and 85 ms).
Runs in which the host stole more than 3 cores are left out of the comparisons. That was most of two rounds of one experiment, so several rows have one run.

### Stolen cores

In runs of variants shortly before the final one, 160,000 saves/s had a p99 of 70 to 320 ms with 3 to 6 cores stolen, and was not reached with 8 to 19 stolen.
HTTP agents with their own connections had 205 ms in the burst with 2 cores stolen.

A later set of three rounds, at ab586f8, lost 8 to 13 cores for minutes at a time, so we repeated it for docs/performance.md. In its one quiet round, 220,000 saves/s gave 179,900 applied with a p99 of 55 ms, although 120,000/s had a stall (p99 164).
With 4 cores stolen, 20,000/s had a p99 of 40 and 45 ms. With 8 to 13, cutlog answered 77,000 to 97,000 saves/s, the baseline 45,000 and etcd 6,000, all seconds late.

### A cache miss costs 200 to 350 ns

The machine has no hardware counters, so I chased pointers, one cache line in each page of 64 and 256 MiB: 235 to 368 ns a step, and 200 to 246 ns with huge pages. The first write to a page took 2.2 to 2.5 µs,
and 11 to 16 µs for each 4 KiB of most fresh huge pages, which I take to be the host backing them. `applyCut` spent 0.43 µs on an entry, for three dependent loads. So the cost of a save is its number of cold lines, and
threads that move between cores make every line cold.

### Each change by itself

| Change | Load | Without | With |
| --- | --- | --- | --- |
| Log servers on 4 processors, sequencers on 2, aggregators on 1 | Go agents, own connections | p99 68, 57, 59 ms; servers 335, 333, 333 µs | 34, 27, 25 ms; 270, 273, 269 µs |
| | 160,000/s, one run | 68.2 µs | 66.1 µs |
| S2 and a Huffman code for small files, against the library's zstd (one run each) | 180,000/s | generator 82 µs, p99 95 ms (2 cores stolen) | 76 µs, 44 ms |
| | HTTP, own connections | gateway 261 to 270 µs in three configurations | 235 µs |
| S2's fast level, against its better one | 200,000/s | p99 126, 102 ms | 63, 52 ms |
| Prefetch a batch's segments, logs and records | 160,000/s, one run | 68.6 µs | 66.1 µs |
| The same with shorter varint code, on the shared machine | 150,000/s, one run | 74.1 µs | 67.5 µs |
| Index batches of 40 ms while no reader waits | 160,000/s, one run | indexers 23.0 µs; the skip list was 19% of a profile | 22.2 µs; 8% |
| A connection's writing goroutine exists only while it writes (one run, with the prefetch) | Go agents, own connections | log servers 213 µs | 207 µs: within the noise |
| The gateway decodes content into its pooled body buffer (with the fast level) | HTTP, own connections | gateway 241, 238, 237 µs | 235, 229, 230 µs |

The processor counts are a base: a node doubles its count when it uses 85% of it. That removed the first round's objection. Before and after all of these but the fast level and the gateway's buffer, a build took 170, 168, 164 against 166, 170, 174 ms,
and 200 builds read 320,000 to 338,000 against 323,000 to 326,000 files/s. The agents' p99 beside one build was 11.5, 10.2, 11.3 against 11.1, 12.8, 12.3 ms, which may be a small loss.

### The encoder of our own went

Commit c4e05d4 was 277 lines of a compression format, and this project takes such plumbing from maintained libraries. Its frames are standard, so they stay readable. Removing it cost a writer 10 µs at 140,000/s and
40 µs in the 60,000/s burst, and a gateway 33 µs: the fewer saves a core handles, the colder the library's table. These are the library's alternatives, on 4 KiB, in the generator at 120,000/s (one run each, on the shared machine):

| Encoder | Bytes: generated, real source | Generator CPU, µs |
| --- | --- | --- |
| zstd, fastest level | 1,253, 1,745 | 107 |
| our own | about 2.4% more | 102 |
| zstd without Huffman coding | 1,523, 2,330 | 109 |
| zstd on six dedicated goroutines, to keep few tables hot | 1,253, 1,745 | 117 |
| zstd with an 8 KiB window and lower memory | 1,253, 1,745 | not run: the table keeps its size |
| S2 | 1,614, 2,324 | 82 |
| **S2, then `huff0`** | **1,420, 1,910** | **98** |
| S2's better level, then `huff0` | 1,372, 1,840 | 98 |

No option of zstd helped. S2 alone is the cheapest, but at 200,000/s it filled the disk's 1,280 MB/s. S2 with `huff0` is two library calls and recovers the whole gain: 103 to 105 µs in the burst, against 104 with our encoder and 144 with zstd.
It costs a new encoding number, and 9% more bytes than zstd for real files below 8 KiB. Larger files and deltas, which are most bytes, keep zstd. MinLZ and DEFLATE were no better in a loop.

### A shared Huffman table

This came after the second round. Building and writing a file's table took 10 of the Huffman code's 14 µs. An encoder now derives one table from a decaying sample, rebuilds it every 32 files, and still stores it with each, so the format is the same.

| Table | Bytes: generated, real files below 8 KiB | Hash and encode in a loop, µs | Generator at 200,000/s, µs | Gateway, µs |
| --- | --- | --- | --- | --- |
| Each file's own | 1,430, 1,130 | 21 to 26 | 77, 74, 74 | 230, 236, 234 |
| **Shared** | 1,459, 1,180 | 14 to 15 | 66, 67, 68 | 226, 222, 224 |

The real files are 13,000 of Go, Python and C in random order. They grow by 4.4%, and the disk's bytes at 200,000/s by 2%. We took that for CPU, which limits a gateway's failover; most bytes of a night are deltas of larger files.
A predefined table would not be stored, and would save 83 bytes of those 1,180 as well. It needs a new encoding, which released clients cannot read, so it was not built.

### Tried and not kept

| Attempt (one run each, unless it says otherwise) | Result |
| --- | --- |
| A direct-mapped table in front of four per-segment maps | 63.4 against 66.1 µs at 160,000/s. 4% did not seem worth an invalidation rule in four state machines. |
| Reusing a log server's receive buffers, as a ring with no ownership, for an upper bound | log servers 24.9 against 26.6 µs. One overloaded run failed verification, as expected once the ring overwrites queued records. A safe version needs reference counts. |
| At least 3 ms between a log server's flushes above 40,000/s | 159 against 166 µs in the burst; with 5 ms, 76 against 77 at 140,000/s. At the top rate the disk paces everything already. |
| No write-ahead log in the index (two runs) | 9% fewer disk bytes and 1 µs, but the same rate. A killed indexer would need the log servers to restart. |
| Memtables of 64 MiB, and of 8 MiB | indexers 21.7 against 22.2 µs, and 26.7 against 24.2 |
| A gateway heap that may grow by 1 GiB, not 256 MiB (three runs) | p99 54, 49, 58 against 102, 51, 58 ms, and the same CPU |
| One processor for a log server and two for an indexer | 75 against 94 µs at 120,000/s, but a p99 of 190 ms |

### The missed rows

This analysis is of commit 82915f0. With the shared Huffman table the generator has cores to spare, and the disk alone limits: 1,320 MB/s at 220,000 saves/s, of which 157,500 to 184,100 apply. [O_DIRECT](log-files.md#o_direct-in-the-store) did not raise that.

**Ten times the best peer** is 237,000 applied saves/s, and we reach 165,000 to 172,000. The limit is the disk. A save writes 6.0 KB, of which three copies of the record are 4.7, and the disk never gave more than 1,293 MB/s, at 218,000 saves/s.
That run lent the generator six of the servers' cores, and applied 171,900/s. With zstd and no index log a save would write about 4.9 KB, which allows 265,000/s, but the generator's 16 cores then stop below 200,000. Its profile, with S2's better level:
S2 19%, the Huffman code 21%, SHA-256 9%, the writer 17%, sending 9%. Conflicts take the rest. Their share grows with the saves in flight, 5% at 120,000/s and 18% at 210,000/s, where flushes queue on the one disk; PostgreSQL loses under 2%.
Replicas on disks of their own, and agents on other machines, should remove both limits; that was not tried here.

**A tenth of the peer's CPU** is 38 µs, and we take 56. Ten processes handle each save, so the goal is 3.8 µs in each, or about 13 cache misses. Shares of a profile at 160,000/s:

| Role | µs | Largest parts |
| --- | --- | --- |
| 3 log servers | 23 | reading the socket 13%, encoding entries 11%, checksum and header 10%, writing the page cache 8%, map lookups 7%, allocation 7% |
| 2 indexers | 24 | Pebble's flushes and compactions 27%, resolving 25%, building and inserting rows 17%, reports and cuts 19% |
| 3 sequencers | 9 | applying cuts 23%, the scheduler and wake-ups about 25%, the Raft log 8% |
| 2 aggregators | 5 | decoding 19%, encoding and sending 20%, map lookups 14% |

No single function has more than 8% of a log server or an indexer. The measured gains that were left out above add up to about 6 µs, and we would need 18.

**Sustained load** had two causes, and [log-files.md](log-files.md) has both. One is bounded now. The other is this disk, which falls to about 500 MB/s.

**A panic in a gateway's writer** was found on the way. The writer machine is stepped on goroutines of `net/http`, which recovered the panic and left the machine's mutex locked. The process now exits, and a test shows it.

## The hop through the indexers

20,000/s, two alternating rounds. [aggregator-failover.md](aggregator-failover.md) discusses the first two rows.

| Aggregators | Outcome p50, ms | p99, ms | Server CPU, µs |
| --- | --- | --- | --- |
| two | 7.6, 7.2 | 17.7, 15.0 | 424, 409 |
| one | 6.7, 6.0 | 18.4, 14.0 | 397, 379 |
| none: the indexers aggregate | 6.7, 5.6 | 15.1, 10.2 | 394, 398 |

The last row also prices one hop through a process: 0.4 to 0.7 ms of the median, after subtracting the difference in acknowledgements. That, and up to 1 ms of request pacing, is what waiting for an indexer to hold the headers costs against sending them to the
leader as soft state. The alternative was not built. It would pass every header through the leader, and an outcome needs the headers at an indexer in any case. The hop stays.

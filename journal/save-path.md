# The save path on one machine

docs/performance.md has the machine, the commands and the final figures (commit 46c2531). Runs here have 4,000 agents and 4 KiB saves, last 3 to 8 s, and all verified.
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

## What gained

The median was good from the start, and the p99 was set by periodic stalls. A timeline of 100 ms windows, and a temporary log line for each slow batch, found them.

| Change | Load | Without | With |
| --- | --- | --- | --- |
| Indexers write their log back every 256 KiB | 60,000/s | p99 54.8, 38.9 ms | 14.2, 17.2 ms |
| Nodes adapt `GOGC` to their allocation rate | 60,000/s | p99 28.7, 19.7 ms; aggregators 31, 29 µs | 14.2, 17.2 ms; 20, 21 µs |
| Log files end at random sizes | 60,000/s | p99 21.0, 16.9 ms | 14.2, 17.2 ms: within the noise |
| A zstd encoder for files under 8 KiB (one run each) | 120,000/s | generator 114 µs, p99 69 ms | 87 µs, 53 ms |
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

## What failed

| Attempt | Result |
| --- | --- |
| Pacing: client writes 250 µs, log flushes 1 ms, aggregator reports 400 µs apart | 123, 127 and 130 µs a save against 127 at 60,000/s (one noisy run each). Batches were already about that far apart. |
| Huge pages for the Go heaps | 94 and 92 µs against 89 and 91 at 110,000/s |
| 8 shared clients instead of 2 | p99 1,147 against 320 ms at 140,000/s (one noisy run each) |
| 4 generator goroutines a core | the generator stopped at 120,000/s with 4 cores idle |
| `GOMAXPROCS` 2 for log servers and sequencers, 1 for aggregators, 3 for indexers | p99 12.5 and 12.0 against 17.7 and 15.0 ms at 20,000/s. **A gain, but not taken:** reads and 4,000 connections need more, and I did not test those limits against them. |

Inline writes from the sending goroutine were not built.

## The missed rows

**Ten times the best peer.** With compressed values PostgreSQL commits 18,600/s, not 11,000, so the goal became 186,000. At an offered 200,000/s the generator's cores had 1.1 of 16 idle
and the servers' 3.1, with 2.4 stolen. The generator's profile: compression 34%, stepping the writer 18%, SHA-256 9%, sending 9%. Overload also feeds itself: late outcomes make bases stale, and 62% of those saves conflicted.

**Sustained load.** At 120,000/s, the longest acknowledgement in each second stayed under 65 ms for 21 s and then rose to 2.3 s. The log server's top two functions were then the kernel's page
initialization and allocation, 30% of 2.6 cores, where it usually takes 1.3. The likely cause is guest memory that the host has not backed yet. Dropping all but the newest three log files from the
cache gave a p99 of 60 ms instead of 746. The store does not do so itself, because builds read from that cache; a bound on it is the next thing to try.

**A tenth of the peer's CPU** would be 43 µs, and we take 69 to 103 at high rates. No function has more than 9% of a log server or an indexer. The top ones are the first touch of a
segment's or a log's state (`mapaccess`, `authorizeAppend`, `handleReport`) and Pebble's skip list, which suggests cache misses; hardware counters were not read. Two indexes alone take 18 µs at best.

**Own connections.** The best bursts, with nothing stolen, had a p99 of 172 ms (Go) and 119 ms (HTTP). In the runs with 3 cores stolen, Go agents cost the servers 300 µs a save and themselves 190 µs: 29 of 32 cores. System calls were 41% of a log server, and the `write` of acknowledgements alone 23%.
Once outcomes are 100 ms late, every client also watches the second indexer, which I take to be why the indexers then cost 87 to 90 µs, against 55 in a faster run. Over HTTP the sum is 550 µs, or 33 cores. The gateway takes half: `net/http` and its
system calls 29% of it, compression 12%, JSON 10%. Both rows need the agents on other machines, and HTTP a second gateway; neither was tried here.

## Two aggregators against failover, and the hop through the indexers

20,000/s, two alternating rounds. With one aggregator stopped, the cluster does the healthy-path work of a failover design, which was not built.

| Aggregators | Outcome p50, ms | p99, ms | Server CPU, µs |
| --- | --- | --- | --- |
| two | 7.6, 7.2 | 17.7, 15.0 | 424, 409 |
| one | 6.7, 6.0 | 18.4, 14.0 | 397, 379 |
| none: the indexers aggregate | 6.7, 5.6 | 15.1, 10.2 | 394, 398 |

The second aggregator costs 7% of the CPU and about 1 ms at the median. Failover would save that, and stall every outcome of its shards for a detection timeout at each pause. Two stay.
`--aggregators 0` is as cheap and no slower, so it suits a cluster of a few shards; with hundreds of log servers each indexer would receive all their reports.

The last row also prices one hop through a process: 0.4 to 0.7 ms of the median, after subtracting the difference in acknowledgements. That, and up to 1 ms of request pacing, is what waiting for an indexer to hold the headers costs against sending them to the
leader as soft state. The alternative was not built. It would pass every header through the leader, and an outcome needs the headers at an indexer in any case. The hop stays.

# A resolver's workers, and its cost for a save

One shared AMD EPYC virtual machine with a load average of 50 to 190. Its speed varies by 30% between runs, and parsing, which did not change, shows by how much.

## Problem

On 2 cores, a resolver capped a cluster at 69,000 saves/s: changes waited for its one pipeline goroutine. With more cores, [the three stages](resolver-pipeline.md) left the block, the rows,
the recent outcomes and the feed on one goroutine, which took 3.3 µs for a save. `BenchmarkRole` no longer ran, and its edits never conflicted.

## The benchmark

```sh
go test ./internal/server/resolver -run '^$' -bench Replay/fleet -benchtime 1500000x -cpu 8
go test ./internal/server/resolver -run '^$' -bench Replay/burst -benchtime 900000x -cpu 2
```

It has everything from encoded reports and cuts to the history on disk and encoded feed messages, but no sockets. Saves have two operations on average, 5% create or delete, and one edit in six loses.
The trace computes both hashes itself, without the rule, and each run must end with them. Commit 7d3e8554 has the benchmark on the old pipeline.

| Scale | Files | Agents | Saves in a cut | Aggregators | Streams |
| --- | --- | --- | --- | --- | --- |
| `burst` | 2 million | 4,000 | 900 | 4 | 32, of 42 groups |
| `fleet` | 10 million | 20,000 | 4,500 | 18 | 58, of 210 groups |

## Roofline

| Work for a save | Count | µs | Serial |
| --- | --- | --- | --- |
| The history hash | 2 blocks of SHA-256, at about 65 ns | 0.13 | yes |
| The live files | 2 misses of the cache and the TLB, at 0.25 µs even when they overlap | 0.5 | yes |
| The request digest, and the terms of the tree digest | about 7 blocks | 0.45 | no |
| Path keys and slots | 5 short hashes | 0.15 | no |
| Decompression and decoding | about 300 bytes and 70 integers | 0.6 | no |
| The block and the rows | about 600 bytes and 70 integers | 0.5 | no |
| Three further copies, into cold memory | 800 bytes | 0.3 | no |

The unit costs come from profiles, and the last three rows are estimates. So a save needs about 2.6 µs, of which 0.6 are serial: 1.6 million saves/s on 8 cores, and 770,000 on 2.

## Result

These builds still had the prefetching that is rejected below.

| Run, alternately | Before: saves/s | µs of CPU | Now: saves/s | µs of CPU |
| --- | --- | --- | --- | --- |
| `fleet`, 4 cores | 226,000; 211,000; 228,000 | 14.4, 15.1, 14.4 | 267,000; 316,000; 319,000 | 12.4, 10.7, 10.6 |
| `burst`, 2 cores | 131,000; 133,000 | 11.2, 10.8 | 240,000; 197,000 | 7.7, 9.0 |
| the same, in another series | 127,000; 134,000; 128,000; 153,000 | 10.0, 10.9, 11.4, 9.4 | 204,000; 168,000; 196,000; 195,000 | 9.0, 9.2, 9.5, 9.5 |

| µs for a save, in the last `fleet` runs | Before | Now |
| --- | --- | --- |
| Parsing, in parallel | 2.8 | 2.3 |
| The rule and the history hash, serial | 3.3 | 2.4 |
| Encoding and publishing, serial | 3.3 | 0.7, and 1.6 in parallel |
| The ordering, under its mutex | 1.8 | 1.0 |

## Each change

Four runs of `burst` on 2 cores, each build with those above it. Cells are ranges, in µs for a save.

| Change | Quantity | Before | After | Kept |
| --- | --- | --- | --- | --- |
| Equal workers share all stages; both of 2 cores take a backlog | saves/s | 127,000 to 153,000 | 163,000 to 179,000 | yes |
| A clock cache of agents by log ID, for an LRU list by name; [preallocated rings](burst.md#a-ring-that-grew-by-append) | the recent outcomes | 0.87 to 1.02 | 0.17 to 0.33 | yes |
| A feed message's rows are prefetched, and copied once | the flush of the feed | 0.36 to 0.62 | 0.10 to 0.16 | yes |
| The rule prefetches logs, and files at a fixed distance | the rule, over parsing | 1.14 to 1.31 | 1.08 to 1.31 | **no** |
| The ordering looks up 32 segments before it uses any | reports and cuts | 0.96 to 1.08 | 0.64 to 0.76 | yes |

I expected the prefetching at a distance to hide the table's misses behind the hash. But the time is in the prefetch instructions themselves, presumably in their page walks, which a virtual machine nests. Two runs of `fleet` showed no gain either.

**Workers, not a goroutine for each stage.** A stage with its own goroutine waits for a wakeup at each hand-off, and a serial path needs separate code. A worker takes the most urgent task that is ready,
so the one that has parsed the next block resolves it at once, and one worker is the serial order. The pipeline still drains after each batch, which keeps the ordering's and the snapshots' invariants unchanged.

## Not kept

| Option | Result |
| --- | --- |
| Huge pages for the table of live files ([patch](patches/resolver-huge-pages.patch)) | The rule fell from 2.2 to 1.6 µs, in a run whose parsing was 12% faster too. It is the only large gain left in the serial stage. But `MADV_COLLAPSE` compacts memory synchronously, inside the rule. A host can enable huge pages for all processes |
| S2 for each block on disk | 191 bytes instead of 286, for 0.53 µs, and reads must decompress. The write was no cheaper here. On 2-core machines it takes 1.8 µs for a save, so the two would cancel. A resolver's limit is its CPU, and not its 30 MB/s of disk |
| Rows only for watched slots, or none on the history resolver | Not built. A resolver of four feeds three quarters of the slots, and a stream that fails over needs the others at once |

The 3.2 KB that resolvers store for a save are eight copies of 400 bytes. Each has the header, which every resolver needs to replay or serve its history.

## What stands in the way

The total is 3 to 3.5 times the roofline, and the profile is flat: no function has more than 8%. It allocates 2 KB for a save, all in cold memory.
The serial 2.5 µs of `fleet` allow about 400,000 saves/s. A third of them are the table's misses, and a fifth the map of logs.

## Lag limits

At 290,000 saves/s, the old limits of 100,000 and 500,000 positions meant that a stall of 0.35 s made a resolver unready, and one of 1.7 s made it copy a peer. They are now 1 s and 4 s.
The counts remain as floors. Without them, all resolvers that wait for one header at a low rate would stop every cut after a second. A position's age counts from the report *before* the one that named it, so a pause or a restart cannot make it look new.

## Controllers

| Controller | Gain | |
| --- | --- | --- |
| Recent size of cuts, for the cuts in flight | A backlog of 20,000 cuts of 2,400 positions was sent as 21,939 with it, and as 20,176 with a fixed 256 in flight | deleted |
| Timeout for a gap in the feed | [none](feed-failover.md#one-rule) | deleted |
| Timeout of header fetches | [279 outcomes/s against 243](simulated-capacity.md), and a mutant of the overload seeds | kept |
| Usual stall of a feed's source | [slow reads are not repeated](feed-failover.md#one-rule) | kept |
| The leader's expected tails | [half the cuts](one-cut-for-each-batch.md) | new |

`ordering/timing.go` and `feed/timing.go` have the durations of the two protocols, and package `round` those that several roles share.

# The resolver's pipeline

All figures are from one shared 32-core AMD EPYC virtual machine with a load average of 40 to 80, so compare them only within a table.

## Problem

The old indexer gave 300,000 outcomes a second on 8 cores. One goroutine parsed, resolved, encoded and sent each change, and
was 86% busy at that rate. The target is 600,000, which leaves any serial stage 1.67 µs for a change.

## Roofline

| Resource | Need for one small edit | Limit |
| --- | --- | --- |
| The history hash, a chain that no design can split | one SHA-256 of two blocks, 0.19 µs measured | 5 million/s |
| The table of live files | one cache and TLB miss, 0.29 µs with 16 overlapped | with the hash, 2 million/s |
| All processors | three hashes, and two decodings and two encodings of about 100 bytes; 4.7 µs measured | 1.7 million/s on 8 cores |
| Disk | 151 bytes, sequential | 91 MB/s at the target |
| Network | about 130 bytes in from each of two aggregators; about 150 bytes of rows out to each member of a group, and 20 to every indexer | 160 MB/s in, and 250 MB/s out, shared by the resolvers |

The network's figures are estimates from the encodings. So the target is within the hardware, but only with several processors.

## Options

| Option | Result |
| --- | --- |
| One goroutine, as before, without Pebble and the clients | 379,000 and 401,000 changes/s. Removing those two was not enough |
| Three stages: parse ahead, resolve, encode | chosen |
| Partition the table among resolvers, as FoundationDB does | not built. A change spans partitions, and the history hash needs every status in order, so it adds a round trip to each save |

`BenchmarkRole`, 8 processors, 2 million files, 4,000 agents, 8 streams, a real disk, no sockets. The builds ran alternately:

| Build | changes/s | CPU for a change, µs |
| --- | --- | --- |
| One goroutine | 379,000, 401,000 | 4.2, 3.9 |
| Three stages, blocks of 16 KiB | 871,000, 660,000 | 4.8, 4.4 |
| Three stages, blocks of 48 KiB | 495,000, 743,000 | 5.1, 4.0 |

I expected the hand-offs of small blocks to be costly. Larger ones gained nothing that this machine could show, and every reader of
one change decodes a whole block, so blocks stay small. The stages cost about 13% more CPU, so one or two blocks are resolved on
one goroutine. That covers a cut of up to 300 changes, and so the whole campaign load.

## Where the time goes

From the profile of a run at 801,000 changes/s:

| Stage | µs for a change | Serial |
| --- | --- | --- |
| Decoding reports and cuts | 0.22 | for each connection |
| The ordering machine | 0.90 | yes, under its mutex |
| Parsing and two hashes | 1.18 | no |
| The rule and the history hash | 0.87 | yes |
| The block, the rows and the streams | 0.84 | yes |

The three serial stages are level, so improving one alone gains nothing. Two of them could be split further, and the rule's limit is about 1.1 million a second.

## The feed's rows

Rows are not stored: they would double the history. They are a function of a block, so the live feed and a catch-up use the same code.
A block has about 300 rows for 128 slots, so grouping them by slot would give a slice for every two rows. They stay in position order,
with four bytes of slot and length each, and a stream copies its own. Eight streams cost 0.18 µs for a change.

## In a cluster

`cutlog dev --resolvers 1` and `cutlog bench --file-size 64 --rate 100000` gave 86,000 verified outcomes a second. The load generator and the
log servers were starved, at a load average of 113, so the target has not been measured end to end. The resolver used 7.4 µs for a save,
sockets included, and 28% of the saves lost. Its serial stages took 1.3 µs (ordering), 1.0 µs (rule) and 1.3 µs (encoding), which predicts
about 750,000 a second. Each indexer, with all the slots, used 10 µs, of which 4.7 µs were on the goroutine that inserts rows. So 600,000
a second also needs at least three groups.

## What got worse: very large changes

The old indexer sent outcomes before it derived a large change's rows. In the feed, those 10 MB of rows precede every later outcome. For 100,000
creations, the resolver's goroutine spends 14 ms on the rule, 6 ms on the block and 26 ms on the rows (`BenchmarkLargestChange`); then they are sent.
With 2,000 saves/s, one group, and a losing change of 100,000 files every 3 s, one run each:

| Build | Outcome p99, ms | Longest, ms |
| --- | --- | --- |
| 1a5332c | 22 | 64 |
| This design | 66 | 164 |

I considered letting outcomes overtake the rows, and did not build it. An agent reads before it saves, at a position no older than its last
outcome, so it would wait for the same rows in its next read. More groups shorten the transfer, since each gets only its share.

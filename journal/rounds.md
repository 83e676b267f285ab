# Ordering in rounds, with standbys

## Problem

On machines of 2 cores, resolvers were 99% busy at 20,000 saves/s. There a packet costs 50 to 90 µs and a byte about 10 ns. Each stage of ordering had its own spacing,
and cuts had none. A header went from three replicas to two aggregators and from both to every resolver, and every resolver requested every tail.
When cuts were late, all tails were repeated to the node that was slow.

## Decisions

[The doc comment of `protocol`](../internal/protocol/doc.go) has the formulas.

- **Only the cut takes a whole round.** A report takes half and a merge a quarter ([later half](resolver-cpu.md)), unless their receivers need more. Log servers space their flushes instead of their reports,
  so a record waits once, and the flushes are saved too. The spacing for a [light load](light-load.md) stays, because it has its own measured gain.
- **Tails go to both aggregators, and headers to one.** The [earlier failover](aggregator-failover.md) needed probes and an absolute timeout.
  With both streams of tails, a resolver compares the two aggregators, so nothing happens when both are late. A wrong decision costs a second of duplicate headers.
- **The leader names the requester.** Dividing the shards among the resolvers would keep all their messages, and delay a dead resolver's share for as long as it is dead.
- **A cluster without rounds keeps all the duplicates,** so a failure there still costs no time.
- Not built: headers from only two of the three replicas. The aggregator would have to hold headers until a second replica agrees, to save a third of them on one hop.

The named timing constants of these packages fell from 38 to 19. A few delays are now written as fractions of the shared ones.

## Measurements

One shared machine of 32 cores at a load average of 30 to 50, so **the counts mean more than the times, and CPU times showed nothing.** Single verified runs of 5 s:
8,000 saves/s of three files, 2,000 agents, 4 ms flushes, 4 resolvers and 4 indexers. All changes ran together; the last column names the one that moves each row.

| For one save, before and after | 51 log servers, 2 aggregators (T = 10 ms) | 18 and 4 (T = 1.8 ms) | Change |
| --- | --- | --- | --- |
| `ReportTails` | 1.88, 1.23 | 0.91, 0.96 | rounds |
| `ReportDurable` | 0.27, 0.32 | 0.70, 0.89 | rounds |
| `Cuts` | 0.19, 0.10 | 0.22, 0.29 | rounds |
| `RequestCut` | 0.15, 0.03 | 0.27, 0.05 | one requester |
| Bytes into the sequencers | 81, 43 | 83, 51 | one requester |
| Bytes into the aggregators | 1,850, 1,120 | 1,840, 1,110 | standby aggregator |
| Bytes into the resolvers | 2,580, 1,500 | 2,590, 1,520 | standby aggregator |
| Packets: aggregators | 3.13, 2.33 | 2.36, 2.75 | all |
| Packets: resolvers | 1.04, 0.79 | 1.85, 2.06 | all |
| Packets: sequencers | 1.27, 0.89 | 1.49, 1.46 | all |
| Outcome p50, ms | 44, 38 | 33, 26 | all |
| Outcome p99, ms | 207, 105 | 76, 86 | all |

The smaller cluster sends more packets than before. Its merge interval fell from 2 to 1.6 ms, and its round is shorter than a flush.

With 51 log servers at 4,000 saves/s, an aggregator, each pair of the resolvers and a log server were paused for 2 s in turn. The p99 of those seconds was at most 172 ms,
beside 41 to 180 ms in the others, and the run's longest outcome took 219 ms. All resolvers together sent 31 fetches a second.

## The resolver's CPU

`GOMAXPROCS=2 go test ./internal/server/resolver -run '^$' -bench Role`, now with 2.6 files in a change, 800 changes in a cut and 32 streams. It leaves out the network.

| Variant, three runs side by side | CPU for a change, µs | Kept |
| --- | --- | --- |
| before | 11.7, 12.1, 12.7 | |
| a round on one goroutine | 10.3, 10.6, 10.8 | yes; a backlog still uses both processors |
| and headers copied into shared 8 KiB buffers | 10.5, 10.6, 10.8 | no |

That is 0.64 cores at 60,000 changes a second. The profile is flat: copying 10%, cache and TLB misses in the file table 8%, SHA-256 6%.
With its network, a resolver used 0.47 cores at 30,000 saves/s on loopback. In that run a third of an aggregator's and of a log server's time was system calls, and neither was changed.

A round of 750 changes takes 5.5 ms. During snapshots of 2 million files (`-bench Snapshot`) the longest took 22, 25 and 58 ms, and 193 ms in a first run.
Limiting the snapshot to a quarter of a processor gave 15, 25 and 68 ms, and was not kept. The machine's own scheduling delays are of the same size.

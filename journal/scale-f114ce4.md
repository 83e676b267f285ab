# Many machines, before the read tier

All runs used virtual machines with 4 GiB of memory a core, and TLS. Their network is tunnelled: a round trip takes 2 to 5 ms, a packet costs about 100 µs of CPU,
and processors differ by up to a factor of two. Every history was verified. Figures are from commit f114ce4 unless noted, when indexers also resolved, and the agents did not read. [The campaign load](earlier-figures/campaign.md) has those of the present read tier.
[The journal](scale-runs.md) has the earlier runs and what was tried.

## 300 log servers

| Machines | Cores each | Run |
| --- | --- | --- |
| 75 | 4 | 300 log servers and 6 spares |
| 20 | 2 | an aggregator |
| 5 | 8 | a sequencer |
| 3 | 8 | an indexer |
| 1 | 8 | the gateway, two builds and 100 point reads a second |
| 48 | 4 | 4,000 agents in all |

Write one line for each server machine into `hosts.txt`, such as `log1.example zone=1 roles=logserver`, and [set the cluster up](../docs/operations.md#set-up-a-cluster):

```sh
cutlog cluster init big --hosts-file hosts.txt --log-servers 300 --spare-log-servers 6 --aggregators 20 --sequencers 5 --indexers 3 --gateways 1
cutlog cluster bootstrap && cutlog serve --flush-latency 4ms        # on each server machine
cutlog bench --workers 48 --worker-index $INDEX --run-id run1 --output-dir out --verify=false \
    --agents 4000 --files 2000000 --rate 20000 --duration 90s --burst-rate 60000 --burst-duration 60s   # on each agent machine
cutlog bench --agents 1 --rate 1 --files 2000000 --builds 2 --point-read-rate 100 --duration 92s --output-dir out --verify=false   # once the load runs
cutlog bench merge results --timeline && cutlog verify results      # after copying every out/ below results/
```

Files have the default sizes, 10 KB on average. The goal, an outcome p99 of 50 ms, is **not met**. Milliseconds, in the order run:

| Indexers | Acknowledgement p50, p99 | Outcome p50, p99 | Outcome p99 in the burst | Longest | A build of 50,000 files, median |
| --- | --- | --- | --- | --- | --- |
| 3 | 10.8, 22.3 | 36.4, **60.9** | 60.9 | 347 | 2.0 s |
| 3 | 11.1, 22.5 | 32.3, **51.2** | 51.7 | 178 | 3.1 s |
| 3 | 10.8, 22.5 | 33.3, **50.7** | 51.7 | 329 | 3.2 s |
| 5 | 10.2, 21.8 | 29.4, **53.8** | 53.3 | 163 | 3.7 s |

An outcome takes two flushes and eight messages in series. With the waits for a flush in progress, that is about 25 ms on this network.
The builds and point reads share one machine, where a point read took 34 to 67 ms at the median.

### Faults

The same cluster with five indexers, at 60,000 saves/s of 2 KiB. Each figure is the **longest** wait of any save that was due in the fault's window, in milliseconds, from one run.
No save was refused or unanswered.

| Fault | Acknowledgement | Outcome | Goal |
| --- | --- | --- | --- |
| None: the range over the 11 seconds before the first fault | 53 to 125 | 76 to 149 | |
| A log server pauses for 2 s | **110** | **131** | 100 |
| The sequencer leader's machine loses power | 113 | 256 | 500 |
| The clocks of sequencers and log servers are set apart by 50 and 100 ms | 156 | 165 | |
| 15 machines of all server roles are cut off for 10 s | 170 | 217 | |
| A machine with four log servers is destroyed | 374 | 374 | |

The pause is over its goal, and so are seconds without any fault. In an earlier, quieter cluster (commit d0f77b2) it gave 44 and 69 ms. Spares replaced the destroyed
log servers after 30 s, and had all their records 30 s later. No shard lost two members in the partition; in that earlier cluster a partition of 15 machines gave 993 and 1,072 ms.

## 1,000 machines

One run of commit 46c2531, with 300 log servers and the 4,000 agents on 969 machines of one core, and five indexers. At 20,000 saves/s with a 10 s burst of 60,000, outcomes had
a p50 of 32.0 ms and a p99 of 60.4 ms (64.0 in the burst). The longest took 1,051 ms, and no save was refused.

## Highest rates

Saves of 64 bytes to 2 million files, in single runs of 8 s: `cutlog bench --agents 4000 --files 2000000 --file-size 64 --duration 8s --rate RATE`, on 16 workers. There are three indexers of 8 cores.
The rate counts outcomes until the last one arrives. Past capacity, bases go stale, and about 40% to 75% of the saves lose a conflict.

| Log servers (machines of 4 cores) | Agents | Offered | Outcomes/s | Outcome p99 | Bottleneck |
| --- | --- | --- | --- | --- | --- |
| 3 (3) | 4,000 | 100,000 | 99,000 | 195 ms | |
| | | 150,000 | 138,000 | 1.5 s | the log servers' machines: acknowledgements lag |
| | | 250,000 | **203,000** | 2.8 s | the same |
| 12 (12) | 4,000 | 300,000 | 297,000 | 180 ms | |
| | | 450,000 | **300,000** | 5.7 s | the indexers: acknowledgements keep up |
| 48 (24) | 4,000 | 300,000 | 295,000 | 541 ms | |
| | | 450,000 | **297,000** | 6.0 s | the indexers |
| | 40,000 | 150,000 | 149,000 | 123 ms | |
| | | 600,000 | 259,000 | 14.7 s | the indexers |
| 300 (75; the cluster above, with five indexers, 4 ms flushes and 48 workers) | 4,000 | 300,000 | 215,000 | 2.5 s | the indexers |
| | 40,000 | 600,000 | **239,000** | 16.0 s | the indexers; acknowledgement p99 274 ms |

So 600,000 saves/s are acknowledged, but only about 300,000 a second get their outcome. Every indexer resolves every change on one goroutine, which was 86% busy in a profile at that limit,
and writes it to Pebble on another, which was 61% busy.

### The next tenfold, on paper

| Stage | At 6 million saves/s | What it needs |
| --- | --- | --- |
| Log servers | 20,000 saves/s for each of 300 shards | only more shards |
| Aggregators | the same packets, with larger reports | only more aggregators |
| Indexers | 3 µs a change on one goroutine, and about 1 GB/s of headers into each | partitions by path, about 30 of them, that exchange verdicts for changes that span several; a history hash over each cut's partition hashes |
| Sequencers | one entry for each log that advanced: up to 6 million a second | cuts over groups of logs, so that an entry covers a shard |

## A long history

Two shards on machines of 4 cores, three sequencers, and two indexers of 8 cores; 2 million files of 64 bytes, filled at 180,000 saves/s. Latencies and memory are at 20,000 saves/s.
One run, with 105 million changes in the end. The goal is growth by less than half.

| | 10 million changes | 101 million | Growth |
| --- | --- | --- | --- |
| Save-to-outcome p99 | 28.4 ms | 29.7 ms | 5% |
| Point read at any position, p99 | 15.1 ms | 20.7 ms | 37% |
| `cutlog ls` of 50,000 files at position 3 million; at the head | 269; 256 ms | 255; 278 ms | none; 9% |
| `cutlog archive` of 50,000 files at position 3 million; at the head | 303; 276 ms | 369; 667 ms | 22%; **142%** |
| Anonymous memory: log server, aggregator, sequencer, indexer | 54, 26, 245, 1,640 MiB | 78, 21, 257, 1,574 MiB | 44%, none, 5%, none |
| Restart after a kill, in the same order | 0.27, 0.26, 0.69, 1.8 s | 0.28, 0.26, 0.86, 1.8 s | at most 24% |

Reads are medians of five directories, and restarts of three. **Reading at the head misses the goal.** A preloaded tree lies in a few large records, and by the end nearly
every file has a record of its own, in a log whose index exceeds its cache ([details](long-history.md#content-reads)).

| Role | Disk bytes for each change |
| --- | --- |
| Log server, for each of three replicas, with the 64 bytes | 221 |
| Indexer | 205 |
| Sequencer | 9 |
| Aggregator, gateway | 0 |

An emptied indexer copied its peer's 20 GB and was current after 388 s. The load ran for half of that time, including the start and the end, with an outcome p99 of 32 ms at most.
576 million changes were not run: they need 118 GB on each indexer, and these machines had 24.

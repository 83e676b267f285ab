# The campaign load on small machines

These figures are from earlier commits. [The manual](../../docs/performance.md) has the present ones.

200 servers of 2 cores carry the whole [campaign load](../../docs/benchmarking.md#the-campaign-profile): 20,000 saves/s, and **bursts of 60,000/s with a save-to-outcome p99 of 279 ms**.
[The journal](../burst.md) has every run, and the causes of the misses.

## Method

Each server is a virtual machine of 2 cores and 8 GiB, with TLS and `--flush-latency 4ms`; [Sizing](../../docs/operations.md#sizing) lists the roles and what each node carries.
Agents ran on 51 machines of 8 cores, and builds and followers on 5. The network is tunnelled, and the tunnel uses the machines' own cores.
Each machine's memory had been touched once.

```sh
cutlog bench --profile campaign --workers 56 --reader-workers 5 --worker-index $INDEX --run-id $RUN --output-dir records --verify=false --duration 9m
cutlog verify records
```

Each figure is one run. Processors differ by up to a factor of two, and other tenants took up to a quarter of a machine. All runs verified, except those of the capacity table, which were not checked.

## Latency

Nine minutes at commit 8ca16cd, with three bursts of 60 s: 18 million saves, none refused or unanswered, and no election. Cells are p50 and p99.

| Phase | Outcomes/s | Applied/s | Save to outcome, ms | Read at `latest`, ms | Build, s | Follower's delay, ms |
| --- | --- | --- | --- | --- | --- | --- |
| The first minute | 19,966 | 18,217 | 53, **145** | 3.7, 49 | 1.7, 2.5 | 96, 201 |
| Bursts | 59,855 | 44,488 | 82, **279** | 6.3, 120 | 2.5, **4.0** | 168, **1,200** |
| After each burst | 20,102 | 18,319 | 50, **106** | 3.1, 31 | 1.9, 2.8 | 94, 195 |
| Target for p99 | | | 100; 250 in a burst | | 3 | 1,000 |

Bold figures miss their targets. A save's latency includes its reads. The longest took 6.7 s.

In a burst, a save of 3.6 KB costs the servers 1,670 µs of CPU and 24 packets. All copies together store 10.2 KB on log servers, 13.4 KB on indexers, 3.2 KB on resolvers and 49 bytes on sequencers.

## Capacity

A burst of 25 s at or above the cluster's capacity, after a steady phase. The target is 1.7 times the rate for each doubling.

| Servers | Log servers, indexers, resolvers, aggregators, gateways | Steady saves/s, and p99 | Offered/s | Outcomes/s | Gain | Bottleneck |
| --- | --- | --- | --- | --- | --- | --- |
| 50 | 12, 28, 3, 2, 2 | 10,000; 158 ms | 24,000 | 21,700 | | indexers and log servers: machines 86% to 90% busy |
| 100 | 27, 60, 5, 2, 3 | 20,000; 164 ms | 46,000 | 45,300 | 2.1 | the same: 81% to 86% |
| 200 | 54, 126, 8, 4, 5 | 40,000; 246 ms | 85,000 | 68,900 | **1.5** | resolvers: each applies every change, in order |

## Faults

The longest wait of any save that was due within 3 s of a fault, in milliseconds, during a burst, at commit 88f49a5. In parentheses is the longest of the 3 s before.
The target is 500 more than without the fault.

| | Log server | Aggregator | Resolver | Indexer | Gateway | Leader |
| --- | --- | --- | --- | --- | --- | --- |
| Paused for 2 s | **2,768** (1,290) | 1,946 (2,503) † | 673 (724) | 767 (741) | 562 (739) | 598 (721); 2,503 (2,768) † |
| Killed | 711 (628) | 1,086 (644) | **1,073** (515) | **1,166** (602) | 544 (771) | 604 (831) |

† These followed the previous fault within 4 s, so their own effect is unknown. Single seconds before any fault reached 2,786 ms.
Each row is one run, in which killed nodes stayed down. Over the whole burst, the p99 was 565 ms with the seven pauses, and 573 ms with the six kills.
One run with twelve faults, 5 s apart, on a history of over 20 million changes, was overloaded: it kept 59,400 outcomes/s, at a p99 of 5.8 s.

With one indexer and one log server at half speed, the median second's p99 was 262 ms, against 369 ms earlier in that burst.

## Starts

When 4,000 agents start in one second on a new cluster, all have saved after 4.8 s (`--cold-start`, commit 88f49a5). With 18 million changes, the whole cluster is healthy 11 s after a restart.

[Overload](one-machine.md#overload) is measured on one machine. The HTTP interface has not been run at this size.

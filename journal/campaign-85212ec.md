# The campaign load at the third release

On 48 servers of 2 cores, the [campaign load](../docs/benchmarking.md#the-campaign-profile) **holds at 12,000 saves/s. The goal of 20,000/s, with bursts of 60,000/s, is missed.**
The indexers' machines saturate first. Their network is tunnelled and takes about 60% of their cores, and a save needs at least 17 packets.
[The journal](campaign-tuning.md) has the profiles and every run.

## Method

15 log servers, 27 indexers, 3 resolvers and 3 sequencers, each on its own virtual machine; the 2 aggregators share the sequencers'. TLS, and `--flush-latency 4ms`.
The load ran on 48 or 60 machines of 4 cores. Each machine's memory had been touched once.

```sh
cutlog bench --profile campaign --workers 48 --reader-workers 10 --worker-index $INDEX --run-id $RUN --output-dir records --verify=false \
    --rate 12000 --burst-rate 20000 --burst-start 28s --burst-duration 32s --duration 68s
cutlog verify records
```

Each figure is one verified run, of commit 1ec35d8. Those marked † predate its last changes to hedging and flushing, and ‡ had 2 resolvers and 26 indexers.
Speeds vary between runs, and processors by up to a factor of two.

## Latency

| Offered saves/s | Outcomes/s | Save to outcome, p50 and p99 | Read at `latest`, p50 and p99 | Build, p50 and p99 |
| --- | --- | --- | --- | --- |
| Goal: 20,000; in a burst | | p99 60 ms; 100 ms | p99 20 ms; 50 ms | p99 3 s |
| 12,000 for 28 s | 12,000 | 51, **180 ms** | | |
| 12,000 for 83 s, with the ten faults below † | 12,000 | 56, 274 ms | 6, 156 ms | 2.2, 9.2 s |
| 20,000 for 32 s | 19,200 | 160 ms, **5.1 s** (786 ms in the first 14 s) | 39 ms, 4.1 s | 4.2, 23 s, over the whole run |
| 60,000 for 30 s †‡ | 16,300 | most saves were still queued | | |

With `--read-at-head` at 12,000/s †, a read took 49 ms, and 393 ms at p99, after the first 15 s. In those, while agents connected, the p99 was 1.8 s.

Over HTTP, 12 more gateways of 4 cores saturated at about 5,800 saves/s, at 5 ms of CPU each with the builds. At 4,000/s the p99 was already 7.7 s, and 2 of 30 builds finished.

## Faults

The longest wait of any save that was due within 3 s of the fault, in milliseconds, at 12,000 saves/s †. In the ten seconds before the first, it ranged from 208 to 586.
The goal is 300, or 400 for the leader, in a burst.

| | Log server | Aggregator | Resolver | Indexer | Leader |
| --- | --- | --- | --- | --- | --- |
| Paused for 2 s | 588 | 273 | 601 | 1,525 | 303 |
| Killed | 828 | 309 | 352 | 558 | 798 |

## Overload

The whole load on 22 servers of 2 cores, of which 6 are log servers and 8 indexers, at about commit f70244c. Its capacity is about 4,500 saves/s: the p99 was 279 ms at 4,000/s, and 1.4 s at 5,000/s.

| Offered for 60 s | Outcomes/s | Applied/s | Elections | Longest that an agent got no outcome | New connections |
| --- | --- | --- | --- | --- | --- |
| 9,000/s | 5,480 | 4,630 | 0 | 14 s | about 28,000, with the run's first 8 s |
| 45,000/s | 5,580 | 4,740 | 0 | 24 s | about 10,000 |

- After a burst of 10 s, the p99 was normal about 2 s after the agents' queues had emptied.
- The peak resident memory was 1.4 GiB for an indexer, 1.0 for a log server, 0.7 for a resolver, 0.25 for a sequencer, and under 0.1 otherwise. A gateway reached 1.8 GiB in the HTTP run.
- When 4,000 agents started in one second, all had saved after 7.5 s. TLS handshakes saturate the sequencers and the one gateway.
- At 500 saves/s, with the builds and followers, these servers used 7 cores, half of them on the indexers.

## Reads and resolvers alone

With `--files 200000 --rate 100 --point-read-rate R --duration 10s` on 60 workers, 4 indexers of 2 cores completed 56,000 reads/s, and were saturated.
32 completed all of the 480,000/s that were offered: **over 8 times as many**. Each worker has one client, so these reads share packets.

With `--files 2000000 --file-size 64 --duration 7s`, 2 resolvers of 8 cores, and 21 log servers and 6 indexers of 4 cores:

| Offered saves/s | Outcomes/s during the load | p50 | p99 |
| --- | --- | --- | --- |
| 450,000 | 422,000 | 123 ms | 2.1 s |
| 610,000 | 435,000 | 504 ms | 6.4 s |

The goal of 600,000/s with a p99 of 1 s is missed. The resolvers' processes used under 4 of their 8 cores, and the indexers' machines were 80% busy.

# Carrying the burst on 2-core machines

[The third release](campaign-85212ec.md) held 12,000 saves/s, and no size held 60,000/s. Now 200 servers do, at a p99 of 279 ms.
[docs/performance-campaign.md](../docs/performance-campaign.md) has the method and the current figures. This file has the runs on many machines, and what each decided.

Most changes were first measured by themselves on one machine, in counts of packets, bytes or CPU:
[rounds](rounds.md), [control traffic](control-traffic.md), [followers](followers.md), [the slot function](slot-function.md), [the feed's failover](feed-failover.md),
[late is not dead](late-is-not-dead.md), [delta bases](delta-bases.md), [the resolver's CPU](resolver-cpu.md) and [the client's](client-cpu.md).
**Their separate gains in latency on many machines are unknown.** A minute of the full cluster costs 14 core-hours, so most runs took several changes at once.

## Runs

Each is a single run. Runs 13 to 17 verified in full, and run 1 with one worker's records. The others were not verified.

| Run | Code and cluster | Steady p99 | Burst: outcomes/s, p99 | What it showed |
| --- | --- | --- | --- | --- |
| 1 | e28c628, with only fixes; 50 servers, at 6,000 and 15,000/s | 463 ms | 7.3 s | the starting point |
| 2 | 54a7b4c: the feed's failover and the hedge rule; the same | 213 ms | 3.8 s | both p99s halve |
| 3 | ba4da05: rounds; 200 servers, with 6 resolvers | 504 ms | 34,300 | resolvers 96% to 99% busy, and 4,950 probes/s sent to them |
| 4 | the same, with 3 resolvers of 8 cores | 108 ms | 59,400; 1.11 s | nothing but the resolvers limits the rate |
| 5 | run 4, with indexers in groups of three | | 59,000; 2.56 s | groups of three look worse |
| 6 | 1c2bda4: cheaper resolvers and clients, no losers pulled; 9 resolvers of 2 cores | 116 ms | 59,600; 471 ms | the burst holds on small machines |
| 7 | run 6, with eleven faults | | 59,600; 2.59 s | the survivor of a pair saturates, and saves wait 6 s |
| 8 | groups of three, as in 8ca16cd; one indexer killed | | 59,800; 377 ms | the longest wait is 2.9 s |
| 9 | run 8 in pairs, on the same machines | | 991 ms | the longest wait is 9.4 s |
| 10 to 12 | capacity on 50, 100 and 200 servers | | 21,700; 45,300; 68,900 | |
| 13 | 8ca16cd, for nine minutes | 106 to 145 ms | 59,855; 279 ms | |
| 14 | 3520e81, on that history; a cold start, then two nodes at half speed | | 438 ms | the cold start takes 11.3 s |
| 15 | the same history, with six pauses and six kills, 5 s apart | | 59,400; 5.8 s | overload: the longest wait is 31.6 s |
| 16 | 88f49a5, a new history; a cold start, then seven pauses | | 59,900; 565 ms | the cold start takes 4.8 s |
| 17 | that history, with six kills | | 573 ms | |

## Decisions

### Resolvers: less work for each change, not larger machines

In run 3 a resolver needed about 25 µs for a change, and its process got 0.9 of a core beside the tunnel. Run 4 was the cheapest test of whether anything else stood behind that limit.
Nothing did, so the work went into [the resolver's CPU](resolver-cpu.md), and into letting further resolvers share the feeds instead of shortening the round.
A tier that fans the feed out was not built: eight resolvers share that work well enough.

### Timer slack and raw socket calls

A quiet node wakes the runtime's monitor thread for nearly every message. Within run 3, a quarter of the servers got each variant. Cells are the machine's CPU, and the process's cores, in the burst.

| | Neither | Raw socket calls | Timer slack | Both |
| --- | --- | --- | --- | --- |
| Indexer | 55.5%, 0.47 | 53.3%, 0.46 | 54.6%, 0.44 | 49.7%, 0.42 |
| Log server | 42.3%, 0.39 | 42.7%, 0.38 | 36.0%, 0.29 | 36.4%, 0.29 |

Raw calls also took a load worker from 1.85 to 1.64 cores. Both were kept. Raw calls hide a socket's ordering from the race detector, which then reports false races, so that build uses ordinary calls.

### Groups of three, after a wrong conclusion

Run 5 suggested that a third member costs more than it gives, since every member takes in the whole share. But indexers then also pulled the content of puts that had lost.
With that removed, the indexers' intake for a save fell from 9.0 to 5.3 KB. Run 7 then showed the real weakness of pairs: the survivor gets twice its load.
Runs 8 and 9 compared both on the same machines, and groups of three won. A cluster forms up to 16 pairs, because a small one cannot afford a third copy, and groups of three beyond that.

### The cold start

Run 7 started 4,000 agents in 3.3 s, and run 14 in 11.3 s. There the leader was slow, so each agent sent 47 relayed requests, gave up on its relays, and made its own TLS handshakes with the sequencers.
The search interval and the time before that fallback now grow with the cluster. Run 16 took 4.8 s, but on a new history: **the gain on a long history is not measured.**

The first version of this change read a view that could be nil. Its unit test passed, and the simulator found the panic in 0.3% of its seeds.

## The misses

| Target | Result | Where the time goes |
| --- | --- | --- |
| Steady p99 of 100 ms | 106 to 145 ms | **No resource is saturated**: the median server is about 40% busy. The median is 50 ms, of which a record waits about 20 ms for its cut. The busiest nodes were those that lost a quarter of their machine to other tenants. Giving a slow group fewer slots was not built. |
| 250 ms in a burst | 279 ms | Log servers' machines are 71% busy at the median and 84% at most, and indexers' 62% and 82%. Reads alone have a p99 of 120 ms. In the three bursts, the median second had a p99 of 238, 262 and 205 ms, and the worst 426, 1,704 and 442 ms. |
| A build in 3 s | 4.0 s in a burst | A build needs every group, so it runs at the pace of the busiest. [Four cursors for each group](client-cpu.md) were added. |
| A follower within 1 s | 1.2 s in a burst | Not established. A gateway sends 71 MB/s, of about 100 that it can, and all gateways read the first one's stream. |
| 1.7 times from 100 to 200 servers | 1.5 | Resolvers' machines are 82% busy, with 1.04 cores in the process. Every resolver applies every change, so more of them do not help. The next step is to partition the paths. |
| A fault adds at most 500 ms | 560 ms for a killed resolver or indexer; 1,480 ms for a paused log server | Not established. The longest wait of a second varies by more than that without any fault. |

In run 15, one load worker was saturated before the first fault, and the killed nodes stayed down. 200 servers have too little headroom for that; the rate held, and no save was refused.

## The simulator

| Commit | Failures in 100,000 seeds | Cause |
| --- | --- | --- |
| 9b99979 | 196 | all of liveness, in the new failover rules |
| 8ca16cd | 1 | a direct report hid a silent primary aggregator |
| 63924b2 | 1 | the simulator's own: it removed the last node of a client's cluster file before the client had reached any |
| 88f49a5 | 0 | |

# Carrying the burst on 2-core machines

[The third release](campaign-85212ec.md) held 12,000 saves/s, and no size held 60,000/s. Now 200 servers do, at a p99 of 279 ms.
[earlier-figures/campaign.md](earlier-figures/campaign.md) has the method and the figures of that commit. This file has the runs on many machines, and what each decided.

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

## Further runs, in d47d5f4

These runs led to d47d5f4, which was never released. Of the commits that they name, only f23ab09 is in the history. [The port](archive-port.md) took the archive and left out the speed work, so **these figures are not the product's.**
Three changes were added again later: [the feed's failover](feed-failover.md#one-rule), [the aggregator's](aggregator-failover.md#a-paused-primary-with-busy-resolvers), and [the preallocated rings](resolver-replay.md#each-change). The round of 10 ms gave way to [one cut for each batch](one-cut-for-each-batch.md).

200 servers carried the burst at a p99 of 252 ms. [One table](separate-gains.md) has the gain of each earlier change by itself, on one machine.

**Part of the gain from run 13 to run 25 is the method's:** agents now run ten to a process, and followers on machines of their own. The load's definition is unchanged.

Each is a single run. Runs 24 to 30 verified in full, and the others were not verified. Runs 18 to 21 had 100 servers and half the load.

| Run | Code and cluster | Steady p99 | Burst: outcomes/s, p99 | What it showed |
| --- | --- | --- | --- | --- |
| 18 | f23ab09, with a trace of each stage and three lengths of a round in turn | about 65 ms after 18 s | 29,900; 207 ms | the tail is the load workers' garbage collection |
| 19 | the same, with six faults | | 29,900; 295 ms | a paused resolver holds reads for 0.5 s |
| 20 | the new feed failover and hedging; ten agents in a process; seven faults | | 29,800; 1.2 s | one load machine lost 25% to 41% of its CPU, and its agents waited 21 s |
| 21 | run 20 without that machine; five faults | 73 ms | 29,900; 145 ms | no fault is visible |
| 22 | b5d4e5d, 200 servers, a burst of 10 s | | 59,000; 422 ms | |
| 23 | the same, traced, with rounds of 15 and 10 ms in turn | 122 ms | 59,500; 1.8 s | all resolvers stall at the same positions; one load machine lost its links |
| 24 | b5c9be5, a burst of 18 s after 12 s | | 59,600; 324 ms | indexers make 85 handshakes a second as a burst begins |
| 25 | that history, for nine minutes | 99 to 122 ms | 59,864; 252 ms | followers 3.9 s behind: [zstd pages](followers.md#columns-built-and-removed) saturate the history resolver |
| 26 | that history after a restart: a cold start, then a burst of 121 s with faults | | 59,200; 8.2 s | the cold start takes 2.6 s; one load machine saturates; by mistake two sequencers were down at once |
| 27 | 6a5e9c6, a new history: capacity on 200 servers | | 77,200 | |
| 28 | that history, with twelve faults and then two slow nodes | 98 ms | 59,700; 1.4 s | 360 ms without the same load machine; an aggregator's fault adds 0.7 to 0.8 s |
| 29, 30 | capacity on 100 and 50 servers | | 48,600; 22,100 | |

### Where a save's time goes

A throwaway patch logged the time at which each node sent or received a sample of the records, and a script joined the logs. Cells are mean milliseconds from the send, in run 23.
Clocks differ, so the two hops around the leader are known only as a sum.

| | Log server | Aggregator | Request | Cut and commit | Resolve | Indexer | Nine hops | p50 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Steady, rounds of 15 ms | 9.2 | 4.1 | 2.5 | 15.9 | 4.2 | 0.3 | 9.6 | 44 |
| Steady, rounds of 10 ms | 9.2 | 2.2 | 0.9 | 12.7 | 2.2 | 0.2 | 9.2 | 36 |
| Burst, 15 ms | 13.2 | 4.3 | 2.7 | 16.3 | 9.8 | 1.3 | 17.9 | 61 |
| Burst, 10 ms | 13.1 | 2.4 | 1.1 | 13.3 | 12.4 | 1.3 | 17.3 | 52 |

The variants alternated every 3 s within one run. The shorter one also merged every 3.75 ms and requested every 1 ms. Only the round of 10 ms was kept, with merges every 5 ms and requests every 2.5 ms,
so the gain is less than those 8 ms; a resolver then sends 1,900 messages a second instead of 1,150. In run 18, flushing every 4 ms instead of 7.5 gained nothing, because a flush takes 4.8 ms.

### The generator's collections set the p99

I had looked for the tail in the servers. In run 18 a second's p99 was 90 ms, except every 7 s, when reads and saves were slow and followers were not. Agents' processes then stalled for up to 170 ms.
With 80 agents in a process, marking took 300 to 460 ms. With 51 such workers, several are always marking, so every second of runs 6 to 17 had that tail. Real agents have a process each.

| One machine with 80 agents at 1,200 saves/s; single runs | A collection, ms | Outcome p99, ms |
| --- | --- | --- |
| One process | 300 to 460 | 958 |
| Eight processes of 2 processors | 42 to 63 | 360 |
| Eight processes of 1 processor | | 1,229 |

The eight still collected at the same moments, so their ballasts now differ. They take 8% more CPU than one process. From run 18 to run 21, with the other changes between them, the burst's p99 fell from 207 to 145 ms.

### A ring that grew by `append`

In run 23 every resolver stalled at the same moments, for 90 to 300 ms, eight times in 32 s and never afterwards. The positions were 1.25 times apart: the table of recent outcomes was growing to its million entries,
and each growth copied it into new pages, which cost about 5 ns a byte on these machines. The slowest 3% of the steady saves spent 47 ms in the resolver while that went on, against a mean of 4.
The rings now take their final size once. In run 24, a new cluster's resolvers had no queue among the ten longest except `uncut_tails`; in run 22 `pipeline` was the longest.

### Followers and builds

A follower's p99 rose and fell with the build on its machine, with the period of 6 s at which each machine built. A build has 84 pages in flight, and a follower's one connection then gets less of the link than it needs.
On a quiet cluster, fewer or smaller pages changed neither time, so that was not pursued. Followers now have machines of their own, as separate users would. That is a change of the method, and no gain of the product.

### The machines

- For 15 to 20 s after their memory had been touched and freed, load machines held packets for up to 1 s, about every 3 s (runs 18, 20 and 22). With the pages left in the cache, run 24 had none of that.
- Of four clusters of 128 or 256 machines, three had one load machine that was slow or lost links. It carries 2% to 4% of the saves, so it sets the p99 alone.

### The misses of run 25

| Target | Result | Where the time goes |
| --- | --- | --- |
| Steady p99 of 100 ms | 122 ms in the first minute; 99 after the bursts; 98 in run 28 | The first 20 s had a median second of 135 ms, while each agent opened its connections: 66 handshakes a second at each indexer. One indexer's machine was 83% busy, 47 points of that stolen, and it was the worst node of seven queues. The median server is 40% busy, so **this is no limit of the cluster's size.** Giving a slow group fewer slots was not built. |
| 250 ms in a burst | 252 ms | The slowest 1% spend 178 ms in reads, and 95 between acknowledgement and outcome. Resolvers' machines are 72% busy at the median, log servers' 69% and indexers' 59%, and the busiest 89%, 81% and 74%. In the three bursts, the median second had a p99 of 229, 213 and 246 ms, and the worst 426, 344 and 655. |
| A build in 3 s | 2.7 s overall; 3.2 s in a burst | Of 180 builds, the p99 is the second slowest. A build needs every group, and the busiest indexer's bulk queue had a p99 of 118 ms. |
| 1.7 times from 100 to 200 servers | 1.6 | Two resources are saturated. The agents' machines are 91% busy, and there can be no more within 256 machines. Changes wait 159 ms on average for a resolver's one pipeline goroutine. Every resolver applies every change, so the next step is to partition the paths. |
| A fault adds at most 500 ms | 790 and 690 ms for an aggregator; 520 ms for the resolver's pause that followed | Resolvers that are 70% busy must also fetch a quarter of the headers. With half the load, the same pause cost nothing visible. |

Run 15 and run 26 began a burst on a long history with new agents, whose caches were empty, and both were overloaded before any fault. In run 26 indexers sent 32 MB/s each instead of 24, and reads waited in their queues.
In runs 20, 26 and 28 a saturated load machine received up to twice the bytes for each save, and did not recover within the burst. [Evicted bases](delta-bases.md#a-client-that-is-short-of-processor-time) explain the bytes.

After the timeouts were merged and the feed's failover was rewritten, b5d4e5d passed 30,000 seeds.

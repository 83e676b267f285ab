# Where the time goes at full size

**The question, which one machine cannot answer:** when 100 servers of 2 cores carry the whole campaign load with an archive, what do the machines do, and what do saves wait for?
On loopback a packet costs a few microseconds and no node is ever far away, so shares that are measured there may not hold.

## Method

| Machines | Cores each | Run |
| --- | --- | --- |
| 100 | 2 | 27 log servers, 60 indexers, 5 resolvers, 2 aggregators, 3 gateways and 3 sequencers, in three zones, with TLS and `--flush-latency 4ms` |
| 10 | 4 | the archive: SeaweedFS 4.18, with an S3 endpoint and a volume server on each |
| 36 | 8 | 4,000 agents, in four workers on each machine |
| 5 | 8 | builds and followers |

The machines are virtual. Their network is a tunnel that uses their own cores, with round trips of 2 ms or more, and other tenants took up to half of a machine.
The job loads 2 million files (22 GB), and then runs `bench --profile campaign` for 180 s: 20,000 saves/s, with 60,000 in the middle minute. Each table is one run.

`scripts/sample_machine.py` ran on every machine, and `scripts/tabulate_time.py` computed the shares, which are means over a role's machines, in percent of their processors:
*computing* and *system calls* are cutlog's user and system time, *network* is all other busy time (the tunnel and interrupts), *disk* is idle time with a pending write, and *waiting* is the other idle time.
The shares cover the time in which a phase's load was offered; for the tree, the time until 90% of the machines had sent their files.

### The limits

- **A save's latency: 19 ms.** A read (2 ms), two flushes (8), Raft's round trip (2), and seven further hops of 1 ms: log server, aggregator, resolver, leader, resolver, indexer, agent.
- **A save's processor time on the servers: 1.0 ms.** Storage work and encryption take 0.25 ms. A save needs 11.4 packets at the servers: two for each of 2.2 reads and of three appends, and the outcome.
  System calls and the network cost 68 µs for each packet in the first run's burst, bytes included. 200 cores, of which 15% are stolen, could thus carry about 165,000 saves/s.
  A fit that separates packets from bytes failed: they rise together, and it gave the bytes a negative cost.
- **The tree: 8.6 s.** Three copies of the compressed files are 23.2 GB, for 27 log servers. The most that any machine of 2 cores moved was 100 MB/s.

## Before the speed work: commit edae814d

The history verified: 6.0 million changes, 21 million reads, and no save refused or unanswered.

| Phase | Took | Limit | Workers done: half, 90%, last | A save: median, p99 | Indexers: computing, system calls, network, disk, stolen, waiting | Log servers: the same | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The tree | 21 s | 8.6 s | 12.7, 13.7, 18.7 s | | 9, 17, 10, 0, 7, 57 | 13, 21, 27, 1, 13, 25 | Not established. The log servers are the busy role. |
| 20,000/s | 60.3 s | 60 s | 60.1, 60.1, 60.3 s | 47 ms, 162 ms | 14, 6, 20, 0, 8, 51 | 8, 7, 30, 6, 12, 38 | Slower machines: the longest queues were on a log server and an indexer that lost 53% and 37% to other tenants. |
| 60,000/s | **133 s** | 60 s | 128, 132, 133 s | 0.8 s, **70 s** | 23, 12, 35, 0, 16, 13 | 13, 12, 41, 3, 14, 18 | Every worker waited for one group of indexers. |
| 20,000/s again | **76 s** | 60 s | 73, 75, 76 s | 1.9 s, **62 s** | 20, 9, 29, 0, 9, 34 | 10, 9, 34, 4, 10, 32 | The same group, which never recovered under load. |

No other role's machines were more than 70% busy on average. The agents' machines waited 31% of the burst, and the archive's 72%.

**At the steady rate the machines wait, and saves wait for each other's rounds.** The median is 2.5 times the limit. A read takes 4 ms, an append waits 6.9 ms at its log server, and a durable record 14.5 ms for its cut.

**In the burst the machines are busy, mostly with the network.** A save cost the servers 2.6 ms, of which 0.8 were computing, and 27 packets. Indexers had 68% of cutlog's own time.
Responses to reads were 3.2 GB/s of the 4.3 that all servers sent: 17.7 KB each.

**The hard case is a collapse that outlasts its cause.** The burst held 58,000 outcomes/s for 15 s. Then one group saturated, in which a member had lost half of its machine.
Each member received 5,600 requests a second, against 1,950 at the median indexer. I took that for hedging; [most were real reads](overloaded-group.md).
Late reads are stale, so conflicts rose from 8% to 44%, and losers read again. That group stayed 98% busy for 75 s after the load had fallen, while the median indexer was 63% busy.
No run on one machine had shown this, because there all nodes share the same cores, and no group is slower than another.

The history resolver also saturated in the burst, and followers were up to 8.8 s behind.

## After the speed work

**The questions:** does the burst now hold on the same 100 servers, where is their limit, and do they carry the fleet of 50,000 agents, for which one machine has too few cores?

### The campaign: commit a2218fd9

The machines were new ones. The history verified after this run and the fleet's: 7.5 million changes and 21 million reads, with no save refused or unanswered.

| Phase | Took | Limit | Workers done: half, 90%, last | A save: median, p99 | Indexers: computing, system calls, network, disk, stolen, waiting | Log servers: the same | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The tree | 16 s | 8.6 s | 12.7, 13.7, 14.7 s | | 11, 17, 12, 0, 3, 57 | 13, 22, 30, 1, 9, 25 | No tail. |
| 20,000/s | 60.3 s | 60 s | 60.1, 60.1, 60.3 s | 51 ms, 176 ms | 14, 6, 22, 0, 6, 51 | 8, 7, 30, 6, 8, 41 | Slower machines: a log server lost 35% to other tenants, and a worker 59%. |
| 60,000/s | **124 s** | 60 s | 118, 123, 124 s | 0.38 s, **46 s** | 22, 12, 37, 0, 13, 16 | 14, 12, 43, 2, 12, 17 | Every worker waited for indexers that had lost 23% of their machines, and had no slack. |
| 20,000/s again | **66 s** | 60 s | 63, 65, 66 s | 96 ms, **46 s** | 18, 8, 27, 0, 7, 40 | 11, 7, 35, 4, 4, 39 | Their backlog. |

**The burst still does not fit on 100 servers, and most of the gain on loopback did not transfer.**

| For each save | Loopback: before, after | 100 servers at 20,000/s | 100 servers in the burst |
| --- | --- | --- | --- |
| cutlog's processor time, ms | 1.49, 1.05 | 1.82, 1.84 | 1.26, 1.17 |
| with the network's | | 4.05, 4.22 | 2.64, 2.56 |
| packets | 28, 22 | 26, 26 | 27, 25 |
| bytes that the servers send, KB | 42, 41 | 62, 61 | 86, 54 |

The loopback figures are medians of three alternating runs of 8% of the load, at ce48c43 and 34130a92. There, much of the gain came from the fixed traffic of cuts and tails, which a large cluster already divided among many saves.
The median save also did not fall from 47 ms, although the simulator's did, from 26.5 to 21.1: a durable record still waits 17 ms for its cut. The simulator's network and processors take no variable time.

What did improve is the overload. The burst applied 35,600 saves/s instead of 32,200, the minute after it 21,000 instead of 17,100, and followers' p99 fell from 5.8 s to 1.25 s.
The model in [overloaded-group.md](overloaded-group.md) predicted a recovery in 4 s. It took over 60, perhaps because several groups were saturated, not one.

**What stands in the way is packets, not bytes or computing.** Reads sent half the bytes (1.7 GB/s instead of 3.2), and the indexers' share for the network did not fall: 35% before, 37% after.
Of a save's 2.56 ms in the burst, 0.73 are computing, and 1.83 are system calls and the network for 25 packets, where 11.4 are needed. The servers are thus 2.6 times above the limit.
Each agent has its own connections, so nearly every request and response travels alone, with TCP's acknowledgements. Only sharing connections batches them. [Later runs](hundred-servers.md) have other sizes, and an inconclusive one through proxies.
The second obstacle is that slots are divided equally, so the slowest group sets the rate of all: the median indexer was 83% busy, and the busiest 99%.

### The fleet, on the same cluster

`bench --profile fleet` for 70 s: 50,000 HTTP agents behind 36 proxies, one on each of the agents' machines, on 10 million further files, which loaded in 64 s. One indexer was killed at second 14, and stayed down.

| | Seconds 5 to 12: median, p99 of a second | Whole run: median, p99 |
| --- | --- | --- |
| Save, at 20,000/s | 55 ms, 123 to 197 ms | 53 ms, **967 ms**; the target is 250 |
| Receipt | 8 ms, 49 to 82 ms | 8 ms, 95 ms |
| Listing, at 4,000/s | 18 to 49 ms, 78 to 475 ms | **0.8 s, 14 s** |
| Diff, at 200/s | 43 to 156 ms, 147 to 557 ms | **27 s, 56 s** |
| Search, at 20/s | | **58 of 1,447 finished** within 30 s after the load |

The rate held, and receipts no longer wait behind bulk work. But the dead indexer's two peers were 95% busy, and their point reads waited 0.3 s and their bulk calls 3.4 s, on average.
Every listing and diff needs every group: indexers received 69,000 requests a second for listings, against 40,000 for reads. Rows that are keyed by the directory would remove most of those.
Searches failed from the first second, before the fault. The tree was new, so presumably each waited for its files to be indexed; that was not profiled.
While the tree loaded, one checkpoint waited over 85 s for a resolver's upload.

[burst-on-100-servers.md](burst-on-100-servers.md) has the later runs. They show that bytes cost nearly as much as packets.

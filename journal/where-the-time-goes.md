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
Its reads became late, so clients hedged them to both other members, and nearly every copy was executed: each member received 5,600 requests a second, against 1,950 at the median indexer.
Late reads are stale, so conflicts rose from 8% to 44%, and losers read again. That group stayed 98% busy for 75 s after the load had fallen, while the median indexer was 63% busy.
No run on one machine had shown this, because there all nodes share the same cores, and no group is slower than another.

The history resolver also saturated in the burst, and followers were up to 8.8 s behind.

## After the speed work

**The questions:** does the burst now hold on the same 100 servers, where is their limit, and do they carry the fleet of 50,000 agents, for which one machine has too few cores?

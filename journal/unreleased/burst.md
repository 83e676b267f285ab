# Additions to [burst.md](../burst.md)

**Not in the product.** Commit d47d5f4 has the code that this entry describes; the other commits that it names may not be in the history.

The third release held 12,000 saves/s, and no size held 60,000/s. Now 200 servers do, at a p99 of 252 ms.

One table has the gain of each by itself. **Their separate gains in latency on many machines are unknown.** A minute of the full cluster costs 14 core-hours, so most runs took several changes at once.

**Part of the gain from run 13 to run 25 is the method's:** agents now run ten to a process, and followers on machines of their own. The load's definition is unchanged.

Each is a single run. Runs 13 to 17 and 24 to 30 verified in full, and run 1 with one worker's records. The others were not verified. Runs 18 to 21 had 100 servers and half the load.

| 18 | f23ab09, with a trace of each stage and three lengths of a round in turn | about 65 ms after 18 s | 29,900; 207 ms | the tail is the load workers' garbage collection |
| 19 | the same, with six faults | | 29,900; 295 ms | a paused resolver holds reads for 0.5 s |
| 20 | the new feed failover and hedging; ten agents in a process; seven faults | | 29,800; 1.2 s | one load machine lost 25% to 41% of its CPU, and its agents waited 21 s |
| 21 | run 20 without that machine; five faults | 73 ms | 29,900; 145 ms | no fault is visible |
| 22 | b5d4e5d, 200 servers, a burst of 10 s | | 59,000; 422 ms | |
| 23 | the same, traced, with rounds of 15 and 10 ms in turn | 122 ms | 59,500; 1.8 s | all resolvers stall at the same positions; one load machine lost its links |
| 24 | b5c9be5, a burst of 18 s after 12 s | | 59,600; 324 ms | indexers make 85 handshakes a second as a burst begins |
| 25 | that history, for nine minutes | 99 to 122 ms | 59,864; 252 ms | followers 3.9 s behind: zstd pages saturate the history resolver |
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

| Steady p99 of 100 ms | 122 ms in the first minute; 99 after the bursts; 98 in run 28 | The first 20 s had a median second of 135 ms, while each agent opened its connections: 66 handshakes a second at each indexer. One indexer's machine was 83% busy, 47 points of that stolen, and it was the worst node of seven queues. The median server is 40% busy, so **this is no limit of the cluster's size.** Giving a slow group fewer slots was not built. |
| 250 ms in a burst | 252 ms | The slowest 1% spend 178 ms in reads, and 95 between acknowledgement and outcome. Resolvers' machines are 72% busy at the median, log servers' 69% and indexers' 59%, and the busiest 89%, 81% and 74%. In the three bursts, the median second had a p99 of 229, 213 and 246 ms, and the worst 426, 344 and 655. |
| A build in 3 s | 2.7 s overall; 3.2 s in a burst | Of 180 builds, the p99 is the second slowest. A build needs every group, and the busiest indexer's bulk queue had a p99 of 118 ms. |
| 1.7 times from 100 to 200 servers | 1.6 | Two resources are saturated. The agents' machines are 91% busy, and there can be no more within 256 machines. Changes wait 159 ms on average for a resolver's one pipeline goroutine. Every resolver applies every change, so the next step is to partition the paths. |
| A fault adds at most 500 ms | 790 and 690 ms for an aggregator; 520 ms for the resolver's pause that followed | Resolvers that are 70% busy must also fetch a quarter of the headers. With half the load, the same pause cost nothing visible. |

Run 15 and run 26 began a burst on a long history with new agents, whose caches were empty, and both were overloaded before any fault. In run 26 indexers sent 32 MB/s each instead of 24, and reads waited in their queues.
In runs 20, 26 and 28 a saturated load machine received up to twice the bytes for each save, and did not recover within the burst.

After the timeouts were merged and the feed's failover was rewritten, b5d4e5d passed 30,000 seeds.

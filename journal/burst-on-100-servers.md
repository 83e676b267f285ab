# The burst on 100 servers

**The questions, which one machine cannot answer:** which packets do 100 servers of 2 cores exchange in the campaign's burst, by kind and peer, with and without proxies?
Once there are fewer, and reads avoid slow machines, does the burst keep a p99 of 1 s there? If not, which size does, also with a slow indexer, a paused log server and a lost zone?

**100 servers still miss: the burst's p99 fell from 65 s to 15.7 s on the same machines. 136 servers meet the brief, at 541 ms.** The fleet meets its targets on 100.

## Method

It is that of [where-the-time-goes.md](where-the-time-goes.md#method), with 48 agents' machines of 8 cores (two workers on each), 8 for the archive, and disk budgets of 3 GiB for a log server and 4 GiB for an indexer.
Round trips took 1.5 to 2.9 ms, and the clocks differed by up to 13 ms from one reference. `ss -ti` counted the segments by peer on a third of each role's machines.
From run 3 on, each machine's memory was touched first, because a new virtual machine's first page faults are slow. Each row is one run. A run with other machines is not comparable: they lost 4 to 20% to other tenants, on average.

| Run | Machines | Commit | Log servers, indexers | Load | Steady: median, p99 | Burst: outcomes/s, p99 | ms and packets for a save in it | Verified |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | A | 9f3dbb30 | 27, 60 | campaign | 96, 455 ms | 49,900; 43.5 s | 2.62; 25.0 | yes |
| 2 | A | 9f3dbb30 | 27, 60 | proxies, burst of 40 s | | 45,800; 46.7 s | 2.38; 14.7 | no |
| 3 | B | 021f3445 | 27, 60 | campaign | 43, 123 ms | 55,400; 19.1 s | 2.27; 19.0 | yes |
| 4 | B | 021f3445 | 18, 69 | burst of 50 s, clocks synchronized | 51, 184 ms | 57,500; 8.3 s | 2.21; 17.9 | no |
| **5** | C | 9f3dbb30 | 27, 60 | campaign | 54, 190 ms | 47,500; **65 s** | 2.65; 24.5 | no |
| **6** | C | a7b91947 | 21, 66 | campaign | 51, 160 ms | 56,000; **15.7 s** | 2.31; 18.8 | yes |
| 7 | C | a7b91947 | 21, 66 | proxies, burst of 40 s | 50, 123 ms | 57,900; 15.6 s | 2.02; 12.9 | yes |
| **8** | C and 36 more | a7b91947 | 27, 96 | campaign with faults | 61, 182 ms | 59,700; **541 ms** | 2.61; 17.2 | yes |
| 9 | the same | a7b91947 | 27, 96 | proxies | 53, 172 ms | 58,900; 24.6 s | 2.45; 14.3 | yes |
| 10 | the same | a7b91947 | 27, 96 | 140,000/s for 30 s | 46, 131 ms | 94,800; 28.8 s | | yes |

Runs 8 to 10 had resolvers of 4 cores. The packets of runs 7 and 9 are from the nodes' own counters.
In run 8, a real-time process took half of each core of one indexer, from the burst's third second on.
The fleet ran for 60 s after run 7, and verified. I meant to kill an indexer during that load, but its agents took longer to open, so the indexer died 28 s before it. The moment of a failure is thus not in those figures.

## Where the time goes

The limits are the earlier ones: 19 ms and 1.0 ms of machine time for a save, and 8.6 s for the tree, which took 15.4 s before and 15.8 s after, with the opening of the agents.
The shares are computing, system calls, network, disk, stolen and waiting, in percent.

| Phase | Limit | Workers done: half, 90%, last | A save: median, p99 | Indexers | Log servers | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| **Before, run 1:** 20,000/s | 60 s | 60.2, 60.3, 61.5 s | 96 ms, 455 ms | 15, 8, 21, 0, 20, 36 | 9, 8, 25, 2, 20, 35 | Slower machines, which lost up to 59%. |
| 60,000/s | 60 s | 121, 124, 125 s | 1.6 s, 43.5 s | 23, 11, 34, 0, 20, 12 | 16, 13, 37, 1, 21, 12 | All waited for 13 overloaded indexers. |
| 20,000/s again | 60 s | 64, 66, 68 s | 340 ms, 44.6 s | 19, 9, 26, 0, 18, 28 | 13, 11, 30, 1, 21, 23 | Their backlog. |
| **Before, run 5, on the machines of run 6:** 20,000/s | 60 s | 60.1, 60.2, 60.2 s | 54 ms, 190 ms | 14, 6, 22, 0, 6, 51 | 8, 7, 26, 2, 5, 52 | No tail. |
| 60,000/s | 60 s | 125, 127, 129 s | 0.8 s, 65 s | 21, 10, 35, 0, 10, 24 | 13, 10, 41, 1, 6, 28 | All waited for saturated indexers. |
| 20,000/s again | 60 s | 68, 70, 72 s | 1.3 s, 57 s | 18, 8, 28, 0, 7, 39 | 10, 7, 33, 1, 3, 44 | Their backlog. |
| **After, run 6:** 20,000/s | 60 s | 60.1, 60.2, 60.3 s | 51 ms, 160 ms | 12, 5, 20, 0, 7, 56 | 9, 8, 22, 2, 6, 53 | No tail. |
| 60,000/s | 60 s | 83, 84, 85 s | 0.27 s, 15.7 s | 21, 11, 35, 0, 12, 21 | 16, 12, 38, 1, 8, 23 | All waited for two groups of 22, which were 95 to 97% busy. |
| 20,000/s again | 60 s | 60.1, 60.2, 60.3 s | 65 ms, 10.9 s | 16, 7, 22, 0, 8, 47 | 12, 9, 27, 2, 6, 45 | Their backlog, which ended within the phase. |
| **136 servers, run 8:** 60,000/s | 60 s | 60.6, 60.6, 60.8 s | 114 ms, 541 ms | 17, 8, 32, 0, 6, 37 | 15, 11, 36, 1, 4, 33 | No tail. |

| Packets for a save in the burst: data in, data out, pure ACKs in, pure ACKs out | Before | After |
| --- | --- | --- |
| Indexers with agents | 3.55, 4.10, 3.82, 1.54 | 3.54, 4.06, 3.37, 1.26 |
| Log servers with agents | 2.70, 2.52, 1.74, 0.52 | 1.15, 1.11, 0.61, 0.35 |
| Log servers with each other | under 0.1 in all | 0.16, 0.17, 0.07, 0.07 |
| All other connections, in all | 4.0 | 2.9 |

## The targets

| Measure, on 100 servers unless stated | Target | Result |
| --- | --- | --- |
| The burst's p99 | 1 s | **Missed:** 15.7 s. On 136 it is 541 ms, with one indexer at half speed. |
| The same through proxies | 1 s | **Missed** at both sizes, on the agents' machines. |
| Machine time and packets for a save | 2.0 ms; 15 | **Missed:** 2.31 ms and 18.8. Through proxies, 2.02 ms and 12.9. |
| The median at 20,000/s | 38 ms | **Missed:** 43 to 51 ms. |
| The steady p99 after 30 s of overload | 5 s | **Missed:** 42 s, on 136 servers, after 1.5 times their capacity. |
| A log server pauses for 2 s: the longest save | 250 ms more | **Not shown.** On 136 servers the longest save of all agents was 0.85 s in the 4.5 s before, and 1.33 s during it. It was 1.9 s a little later, with no pause. |
| The fleet with a dead indexer: saves; listings; diffs | 250 ms; 1 s; 1 s | Met: 172, 184 and 201 ms. |
| The fleet's searches | all finish | Met: all 1,204, on a new tree. The median was 3.5 s, and the p99 15 s. |
| One machine past capacity | 90% of the peak | [Mostly met](one-machine-after-relays.md): 91 to 100% at the highest rate, and 81% and 87% in two steps. |

## What each change gained

A minute of the cluster costs 11 core-hours, so the changes ran there together. Each entry has its own gain on one machine.

| Change | On the cluster |
| --- | --- |
| [Append relays](append-relay.md) | Log servers: 0.73 to 0.50 ms for a save, so six machines became indexers. |
| [Balancing inside a group](group-balancing.md) | A group's members are equally busy, at rates that differ up to three times. |
| [Newest reads first](newest-reads-first.md), and fewer hedges | Not separable from the new layout. Cancellations fell only from 0.25 to 0.19 for a save. |
| [The indexer's CPU](indexer-cpu.md) and [delayed ACKs](ordering-waits.md) | Indexers: 1.67 to 1.58 ms for a save. |
| [Batches of listings](listing-batches.md), and [a share for bulk calls](bulk-beside-backlog.md) | The fleet's rows above. They were 967 ms, 14 s and 56 s, on other machines. |
| [The agents' machines](agent-machine-cpu.md) | A save through a proxy: 5.2 to 4.0 ms, on other machines, and partly in the generator. |
| Profile-guided optimization, with run 1's profiles | Not kept. On one quiet machine the servers took 1,121, 1,016 and 1,084 µs, against 989, 1,056 and 1,141 without it. |

## Wrong guesses

- **"The cost is packets, not bytes."** Proxies removed 40% of the packets, and 9% of the machine time. Runs 1 and 2 fit about 28 µs for a packet and 7.5 µs for a KB outside the process. A save moves 80 KB, so bytes cost nearly as much as packets.
- **"A save needs 2.2 reads."** That holds at the steady rate. In the burst the hottest files get more edits than can apply, so their losers accumulate and read again. Even run 8, at a median of 114 ms, had 29% conflicts and 3.3 reads for a save.
- **"The resolvers need less CPU."** They saturated in run 1, with a flat profile. With touched memory and less stolen time they were 64 to 81% busy, so I changed nothing. One of five still fell 12 s behind in run 6.
- **"Synchronized clocks shorten the median,"** because flushes are aligned to the wall clock. Run 4 had no gain, but it also had fewer log servers.
- **Moving nine log servers' machines to the indexers** saturated the other 18.

## What stands in the way

1. **Groups have equal slots and unequal machines.** In run 6 the median indexer was 77% busy, and the members of two groups 95 to 97%. One of those members lost 48% of its machine.
   A late group also gets more reads, because the edits that touch it lose. Only moving slots between groups, or more copies, would use the others' slack. Neither is built.
2. **The indexers' machines spend 0.44 ms for each read, all their work included, and half of that outside the process.** Reads and outcomes are 12.2 of the 18.8 packets, and 4.6 of those are pure ACKs. Each agent uses a connection about twice a second, so nothing shares a packet.
   TCP needs three packets for such an exchange. Proxies share them, and then 100 servers were enough: 36 of the 48 agents' machines had a p99 under 1 s.
3. **Through proxies, the agents' machines are the limit.** The proxy and its agents take 4 ms for a save, which is 60% of those machines. In run 9, the five machines with a p99 above 4 s had all lost 10 to 37%, and 42 stayed under 1 s.
   1,201 saves were still unanswered 20 s after the load. Followers through proxies were up to a minute behind in both runs.
4. **An open-loop backlog must drain.** Run 10 left 1.35 million saves in the agents' own queues, and they drained at about 45,000/s above the load. A return in 5 s would have to refuse saves, or reorder an agent's own.
   Applied saves also fell from 69,000/s to 45,000/s during the overload.
5. **The median is hops.** [About 16 of the 18 ms](ordering-waits.md) from a durable record to its outcome are seven hops and a flush, and a relay adds two hops.

## Stalls that these runs showed

No node exited, no save was refused, and no verification failed.

- In run 6 a checkpoint was 67 s old, and waited for the upload of the slowest indexer. In run 8 one was 45 s old near the burst's end.
- Builds of 50,000 files took a median of 7 s in the burst of runs 5 and 6, and 1.9 s in run 8. The slowest of run 8 took 15 s, outside its burst.
- While one zone's servers were cut off in run 8, and for 24 s after their return, the worst second's p99 was 492 ms. One second of the burst had 1.1 s.

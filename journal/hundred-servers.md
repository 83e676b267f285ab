# The campaign on 100 servers, with 300 log servers and faults

**The question, which one machine cannot answer:** do 100 servers of 2 cores, in three zones 2 ms apart, carry the whole campaign load with the archive on, while their disks turn over?
The targets are a save-to-outcome p99 of 100 ms, and 250 ms in a burst. If 100 servers miss, how many meet 1 s?
The load needs about 200 cores for the servers and 300 for the agents, and [shares measured on loopback do not transfer](where-the-time-goes.md).

**They carry the steady rate, at a p99 of 356 ms, and neither the burst nor the loss of a zone.** 189 servers carry all three. Each period's p99 is under 1 s except the burst's, which is 4.3 s, mostly on starved agents' machines. No run met 1 s in the burst over all agents.

## Method

It is that of [where-the-time-goes.md](where-the-time-goes.md#method), with a disk budget on each node. Each column is one cluster on new machines, and every history verified.
Clocks were set 50 ms ahead in one zone. The leader was cut off and then lost its power, so its peers got no reset. A zone was lost by a partition.

| | A | B | C |
| --- | --- | --- | --- |
| Commit | 61b96a53 | 03575ee0 | 4b53ec67 |
| Servers | 100 | 200 | 189 |
| Log servers, on machines | 300 on 27 | 300 on 54 | 51 on 51 |
| Indexers; resolvers | 60; 5 | 126; 8 | 120; 6 with 4 cores |
| Agents' machines of 8 cores | 36 | 41 | 54 |
| Budget in MiB: log server, indexer | 320, 3,072 | 320, 1,462 | 1,882, 1,536 |
| Written to a log server, an indexer and a resolver, in budgets | 1.8, 0.8, 2.0 | 1.2, 0.7, 1.3 | 1.2, 0.8, 1.2 |
| Verified changes | 10.7 million | 7.7 million | 8.0 million |

A node keeps half of its budget, so each of those roles trimmed.

A rehearsal ran 300 log servers on one busy machine, and the scripts were tested on 21 machines. The rehearsal collapsed, with reads of 12 s. Its indexers' budget of 128 MiB was full, and presumably could not hold the current files. The runs therefore have larger budgets.

## Results

| Median, p99 | A | B | C |
| --- | --- | --- | --- |
| 20,000/s | 113 ms, 356 ms | 94 ms, 500 ms | 72 ms, 254 ms |
| The burst | 8.8 s, **73 s** | 369 ms, **12 s** | 106 ms, **4.3 s** |
| Outcomes/s in it; the share that conflicted | 42,100; 42% of the whole run | 58,800; 41% | 59,700; 29% |
| A zone is lost: the worst second's p99 | **23 s** | **7.9 s** | **2.0 s**; 6 of 60 seconds were above 1 s |
| Refused saves | 0 | **184,000** | 0 |

| p99 of the 5 s before a fault in the burst, and of the 5 s from it | A, worst second | B, worst second | C | C, on the 34 machines that lost under 20% |
| --- | --- | --- | --- | --- |
| A log server pauses for 2 s | 26 s, 36 s | 16 s, 16 s | 2.6 s, 3.0 s | 360 ms, 492 ms |
| Clocks are 50 ms apart | 50 s, 57 s | 16 s, 20 s | 5.2 s, 8.4 s | 360 ms, 279 ms |
| The leader loses its power | 75 s, 84 s | 18 s, 15 s | 9.4 s, 7.6 s | 279 ms, 377 ms |

In the first three columns the backlog hides each fault. A paused log server touches too few agents for a p99, so the longest save says more: 2.2 s before the pause and 4.3 s after it, on the 34 machines.

## Where the time went

| In the burst, % of the machines: computing, system calls, network, stolen, waiting | A | B | C |
| --- | --- | --- | --- |
| Log servers | 17, 15, 42, 23, **3** | 17, 14, 35, 18, **14** | 11, 10, 33, 13, 32 |
| Indexers | 21, 12, 39, 18, **11** | 18, 9, 29, 16, 29 | 16, 8, 27, 14, 34 |
| Resolvers | 36, 10, 23, 4, 26 | 41, 12, 23, 14, **11** | 23, 6, 12, 17, 41 |
| Agents | 32, 7, 14, 5, 41 | 35, 7, 12, 16, 29 | 27, 7, 10, 18, 39 |

**Several log servers on a machine cost more than one.** At the steady rate, 27 machines waited 15% of the time with 300 log servers, and 41% with 27 in the earlier run. The median rose from 51 to 113 ms.
Each process has its own flushes and its own reports to the aggregators, and gets an eleventh of the appends to batch. System calls are 43% of a log server's profile.

**A is out of processors.** The network takes about twice what cutlog computes, as before. Without a zone it kept a p99 of about 1 s for 14 s, and then one indexer's queue grew to 15 s.

**B is limited by its log servers and its resolvers of 2 cores.** On one resolver, batches waited 4 s for the pipeline. C gave resolvers 4 cores, and each machine one log server.

**In C the burst's tail is on the agents' machines.** The longest p99 of a server's queue was 1 s, and the tail follows the share that other tenants took from an agent's machine:

| Stolen from the agents' machine | Machines | Median, p99 in the burst |
| --- | --- | --- |
| under 10% | 19 | 89 ms, 307 ms |
| 10 to 20% | 15 | 100 ms, 373 ms |
| 20 to 30% | 12 | 116 ms, 1.5 s |
| 30 to 40% | 4 | 258 ms, 11.7 s |
| over 40% | 4 | 410 ms, 7.3 s |

I chose that division after the run. It suggests that these servers meet 1 s, but no run with enough processors for every agent has shown it. No size between 100 and 189 was run, so the advice may be larger than necessary.

**The target of 100 ms is missed at every size,** although at the steady rate C's servers wait half of the time. A save crosses many machines, of which an average one lost 12% to other tenants, and the worst half.
A durable record waited 38 ms for its cut, on average. Twice the servers add connections and slow machines, and remove no step.

## Checkpoints did not keep up

In A the last checkpoint became 2 minutes old. In B one attempt took 170 s, a resolver's disk filled, and saves were refused.
The leader gave a slow job to further nodes although it advanced, and one resolver uploaded the history in one stream of 8 to 10 MB/s. [The bugs' index](bugs/README.md) has the entries.
I first blamed the lost zone's indexers, which `status` named. Their refusals had cost about 100 ms each.

C has those fixes. No disk filled, and checkpoints committed without the zone. The archive held 9.6 KB for each change, tree included, against 15.7 in A and 11.4 in B.
**But no checkpoint committed for 150 s,** from the burst's start: an attempt was still running when the leader lost its power, and the next leader began again. The target of a minute does not hold in a burst.

In B, a gateway was replaced at the moment of its zone's return. Presumably its neighbours' heartbeats came first, so that it looked like a single node that had been dead for a minute. It rejoined within 3 s.

## A run that answered nothing

On A's servers I also ran the campaign over HTTP, through a proxy on each agents' machine. Packets for a save fell from 34 to 25 at the steady rate, and the burst still collapsed, at 40,900 outcomes/s.
But the agents' machines were 93% busy, the builds and followers saturated the three gateways, and the archive was still catching up. It says nothing about the servers' capacity behind proxies.

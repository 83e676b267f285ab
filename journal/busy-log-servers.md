# Log servers in a burst: a pause, their balance and their CPU

**Not in the product.** Written and measured in d47d5f4, which was never released. [The port of its archive](archive-port.md) left out the delay of pulls and the later announcements, and kept the location cache and the arena.
So "removed" and "now" below describe d47d5f4. The findings on balance and CPU need no code. [A later search](search-for-stalls.md#a-paused-log-server) found no wait for a paused log server either.

## Problem

On 200 servers, a 2 s pause of one log server raised the longest wait from 1,290 to 2,768 ms, in one run. Log servers were 71% busy, and 84% at most.
**The rise did not reproduce, so its cause is not established.** Seconds without a fault reached 2,786 ms in that run. The search found two reactions that add work to a slow cluster, and both are removed.

## What a pause does

| Guess | Test | Result |
| --- | --- | --- |
| A save, a read or a seal waits for the paused server | real processes; 60 campaign agents, 400 saves/s and 28 deaths in 30 s; a pause of 15 s | wrong: the longest wait was 227 ms |
| The shard's writers roll together | the simulator, with log servers 80% busy (`TestPauseOfABusyLogServer`) | wrong: no roll in 16 seeds. A replica is slow only after 3 s. |
| The catch-up loads the other two | the same | **right, but small** |
| Indexers' reads go to the paused server | the run of the first row | the longest read of a second rose from under 65 ms to 140 to 150 ms, about every 2 s, which is how long a call avoids a node that was overtaken |

A server that resumes has 2 s of records in its sockets. Its peers announce those tails, so it also pulled the records, from the two servers that every acknowledgement then needs,
and dropped them as duplicates. `pulled_records_total` hid that, because it counts only the records that are kept.

A longer delay before a pull would slow every repair, and a catch-up has no bound. Progress of the segment itself is no sign either: one connection can wait while the others drain.
So the sign is the server's: while a round brings any overdue record from a writer, segments without a gap are left to their writers. One slow writer could keep that up, so it ends 10 s after a segment's last append.

| | Before | After |
| --- | --- | --- |
| Simulator, 12 seeds: the resumed server's time on pulled records | 60 to 430 ms | 0 |
| The same: the longest wait, less that of an equal period without the pause | −21 to +94 ms | −39 to +48 ms |
| Real processes, alternating: bytes pulled in two pauses | 10.3, 44.5, 20.4 MB | 0.003, 0.22, 0.03 MB |
| The same: the longest wait of the run | 853, 4,155, 991 ms | 1,113, 1,079, 1,311 ms |

Over 40 seeds afterwards, the difference was −59 to +84 ms. The real runs had one shard, 222 agents with their own connections, and 3,300 saves/s of 12 KB. **Their waits decide nothing:** the machine had a load average of 150 to 300, and seconds without a pause reached 1 s.
Six runs of the campaign profile were overloaded by it, and pulled 0.5 to 32 MB before and 8 to 15 MB after. Gaps are still pulled, and a large record on its own connection leaves one; that this explains them is a guess.

## A late outcome dialed two gateways

A Go client announced its durable sequence to two gateways whenever an outcome was 400 ms late. One stall of that length thus cost up to 8,000 TLS handshakes, on the five nodes that serve the followers.
Announcements exist for an outage of ordering. They now wait until no indexer has advanced for 400 ms, or else for 3 s, which covers a shard that is cut off alone. The gain in latency is not measured.

## Balance

New segments go to the shard with the fewest, weighted only if it is slow. An agent's rate is unknown when it opens, so balancing bytes would need rolls.

| Busiest shard | |
| --- | --- |
| 4,000 campaign agents on 18 shards, mean of 200 random draws | 1.07 times the mean over a run; 1.15 at an instant, because of the spurts |
| a burst on 27 log servers: bytes received by the busiest server | 1.05 times the median (12.2 and 11.6 MB/s) |

In that burst the machines were 64% busy at the median and 78% at most. The busiest had 9% stolen, and fewer appends than the median. Rolls could gain 5%, so they were not built.

## CPU

One profile of 2.1 s of CPU, on a busy machine, under the campaign load:

| Part | Share |
| --- | --- |
| system calls, of which socket writes are 14% and socket reads 5% | 30% |
| writing and flushing files | 15% |
| checking and hashing records | 11% |
| `ReadContent` | 9% |
| the scheduler | 8% |
| the state machine | 7% |

These overlap in the system calls. On 2-core machines, the process used 0.43 cores at 3,330 appends/s, and the network's tunnel most of the other 0.85. So packets decide, and an append is one packet each way.
By reasoning, omitting the third acknowledgement would only replace it with a bare TCP ACK. The next gain needs one exchange for a save.

The cache of record locations and the arena for reported headers were removed without a measurement: the first had lost its readers, and the second saved two small allocations.
Builds read from the indexers, which keep what they fetch, so a log server reads a record about once for each member of a group, spread over three replicas.

# Additions to [overload.md](../overload.md)

**Not in the product.** Commit d47d5f4 has the code that this entry describes; the other commits that it names may not be in the history.

## The generator was the bottleneck

The first table had Go agents at 61 to 81% of the capacity, and waits of 6 to 8 s. I suspected that an outcome costs more in overload. The counters at slow indexers, in runs of 60 s:

| Offered/s | Outcomes/s | Lost | Reads for each outcome | Record, bytes | Indexers' CPU for each outcome, µs |
| --- | --- | --- | --- | --- | --- |
| 603 | 549 | 15% | 2.5 | 3,320 | 568 |
| 1,094 | 588 | 18% | 2.7 | 3,420 | 539 |
| 5,492 | 712 | 18% | 2.4 | 3,300 | 440 |

It does not. At the highest rate, fewer than 2% of the reads were cancelled after a hedge, and larger batches made an outcome cheaper. The misses had three causes, all in the measurement:

1. **The capacity came from a run of 12 s.** An indexer then reads from its memory tables, which it flushes after about 20 s. With all nodes on one core, one run at a constant overload had 1,147 outcomes/s in
   its first 5 s, and 332 in its fourth. The capacity now comes from a run as long as the others.
2. **The generator was saturated.** It stands for 100 processes. At ten times the capacity it has 15,000 waiting calls, whose timers and scheduling take a third of its CPU. Once it is late, saves wait in its run queue
   and shrink their windows. The indexers, with nothing to ingest, then serve reads three times as fast, which loads the generator further. On three shared cores, agents that had all their reads waited up to 18 s, and the rate fell to 29/s.
   On seven, the same case had a longest wait of 2.2 s. My guess of slow page faults was wrong: the time was user time.
3. **The burst began before the agents had connections.** A log server with a sixtieth of a core needed 6 s for 100 handshakes, even at 100 saves/s. The busy loops now start after the cold start.

Busy loops amplify noise. Rounds, builds and heartbeats took about half of the slowed indexers' share at any rate, so a slightly slower machine costs much of the capacity. With a third of the capacity
offered after the burst, the backlog outlasted two runs; it is now a fifth. Lowering the generator's priority was tried and removed.

At slow log servers the work does grow. Saves wait seconds between their reads and their positions, so half lose, and an outcome needs 3.5 reads. At ten times the capacity a record had 7.1 KB instead of 4.3, because the generator's agents shared one process's limit on delta bases.

## HTTP without a limit on connections

With `--http-pool 0` at ten times the capacity, outcomes stopped for 20 s after the burst, with the gateway 40% busy. A save reserved twice its body until it was durable, also while it waited for its predecessor.
About 600 such saves filled the budget, and the predecessors queued behind thousands of others. The reservation now shrinks to the record once that is encoded. A test with paused log servers shows the difference.

**That did not end the collapse.** Single runs of 20 s, with a generator that was itself saturated: 152 outcomes/s before, and 105 and 64 after, against 383 with pools of 16. An agent waited over 29 s in each.
The clients open 16,000 to 27,000 connections, and handshakes take 30% of the gateway. A save whose dial fails goes to the back of its client's queue, behind its own successors and reads, where the gateway cannot see it.
At twice the capacity they got 200 and 234 outcomes/s, with waits of 8 and 12 s. HTTP/2 would remove the connections, but only for clients that use it, and every limit of a connection would need a second form for a stream. It is not built.

## Later tables

Each cell has the percentages of the capacity at 2 and 10 times that rate. In the first three columns the capacity was measured some minutes before the overloads.

| Case | c0a23ac | b5c9be5 | 49ac245 or db93ff6 | db93ff6, all three runs at once |
| --- | --- | --- | --- | --- |
| Go, all nodes | 123, 122 | 110, 95; two elections | 57, 65 | 100, 103 |
| Go, indexers | 114, 105 | 104, 118 | 84, 56 | 104, 114 |
| Go, log servers | 114, 112 | 73, 34 | 131, 151 | 99, 111 |
| HTTP, gateway | 86, 90 | 74, 88 | 124, 139 | 98, 114 |
| HTTP, all nodes | 98, 110 | 89 at the lowest | 126, 146 | 101, 114 |
| HTTP, indexers | | 91, 94 | 111, 130 | 138, 116 |
| HTTP, slower indexers | 67, 111 | | 158, 156 | 106, 130 |

The 34% was real: the generator's agents evicted each other's delta bases, and saved whole files. Each now has a process's limit.
The third column mostly shows the machine, whose load average moved between 4 and 70: its lowest figures come from the same binary as the fourth column.
The fourth has its own weakness. The machine was slower than expected, so the run that gave the capacity was itself overloaded 1.9 to 4.4 times. It shows that more overload costs nothing, not that the first overload does.
In the third column no agent waited more than 5.0 s. The p99 was normal within 2 s in 9 of 14 runs, after 3 to 10 s in three, and not within the run in two.

## Not solved

- With the gateway on one core, an outcome cost it 2,530 to 2,640 µs in overload, and 2,260 at the capacity, so the runs kept 86% and just under 90%. These are single runs, and the cause is not established.
- HTTP agents at indexers with 20 busy loops kept 67% at twice the capacity, and 112% at ten times. A fair share there is 5 reads a second, so one edit of ten files takes 2 s.

- One run had elections, and the consensus timeouts are unchanged. A leader that gets no processor for 130 ms is still replaced.

# Outcomes under overload

## Problem

With 300 log servers and 40,000 agents, an offered 600,000 saves/s were all acknowledged, but only about 30,000 a second got an outcome. The same
indexers resolve about 300,000 a second for 4,000 agents. Nothing was lost, and the cluster recovered after the load, but overload had cut its capacity to a tenth.

One machine reproduces it: `cutlog dev --log-servers 6` on 18 cores, and three workers on 14 cores with `--agents 40000 --rate 400000 --files 500000 --file-size 64 --duration 6s --drain-timeout 10s`.

## Cause

The suspects were the clients: late outcomes make each log subscribe again, subscribe on a second indexer, and announce its acknowledgements to the gateways. The profile
cleared them (6% of the indexer). The indexer used 1.3 cores, and its resolver only 11% of one.

The resolver took 64 KiB of headers, about 400 changes, for each turn of the ordering machine's mutex. Under overload the other holders scanned lists of 40,000 segments, and a
contended Go mutex is handed over in order. So the resolver got 400 changes for each round of tens of milliseconds. The further it fell behind, the longer those lists grew.

## Changes

Cumulative, with one run each unless two are given. The rate is outcomes over the time until the last answer. The machine was saturated, and four saves in five lost a conflict.

| Change | Outcomes/s | Unanswered |
| --- | --- | --- |
| before | 13,400 | 2.2 of 2.4 million |
| The resolver takes up to 4 MiB in a turn, and still sends outcomes after each 48 KiB | 168,300 | 0 |
| No cut requests while the resolver is 131,000 positions behind; repeats slow down with their number | 171,700 | 0 |
| Segments with nothing to fetch leave the fetch queue; a quarter of the header budget is kept for committed cuts | 158,700, 161,300 | 0 |
| An aggregator merges the repeats of a shard's three members | 175,800 | 0 |

The first change is the whole gain in throughput, and the others are within the noise of that figure. They stay because each removes work that grows with the backlog: in the
first profile the scan of the fetch queue was 38% of the indexer's CPU, and repeated requests were 59% of a sequencer's.

## Not done

Refusing saves earlier would keep the latency short under overload. But a client cannot tell slow ordering from absent ordering, and saves must be
acknowledged through an outage of the sequencers. So the bound stays at two million changes without an outcome for each client.

## HTTP

One gateway on one core served 100 campaign agents over TLS, with 20,000 open files and a burst of 15 s. It carried 250 saves/s at 99% of the core, so its capacity was taken as 270.
The machine was shared, and its load varied between runs. Each figure is one run.

An HTTP/1.1 client whose connections all wait dials another for each request. That had three effects:

1. Waiting handshakes filled the connection limit, and were evicted. Their goroutines stayed in the queue (27,671 for 9,977 sockets), and their handshakes were still computed. No live connection got through.
2. A failed dial sends its save to the back of the client's queue. The later saves of that agent were decoded, refused after 1 s with `sequence_gap`, and sent again: 296 saves/s for 154 outcomes in the fourth row below.
3. Reads took turns by connection, so an agent with one connection waited behind all connections of the others.

| Design | Outcomes/s at 540 offered | At 2,500 to 2,700 |
| --- | --- | --- |
| before | 263; 982 saves unanswered 15 s after the load | 106, then under 10 until the end |
| dead handshakes are dropped, and live ones run at full speed | | 91 |
| and the newest come first | | 99 |
| and they are 20 ms apart | | 154 |
| full speed, and a save waits 5 s for its predecessor | | 131 |
| newest first, 20 ms apart, and that wait | | 254 |
| 10 ms apart while requests are queued, and twice the connections | 264; 1,099 unanswered | 279 |
| and reads take turns by agent (chosen) | 302; none unanswered | 177, 179, 213 |
| half of the turns by agent, and half by connection | | 149 |

The first guess, that clients only needed enough connections, was wrong: at full speed they reach the limit, and half of the processor goes to accepting and evicting.

At 540 saves/s, turns by agent cut an agent's longest wait for an outcome from 27 s (34 s before) to 5.7 s. `cutlog status` responds within 0.2 s; before, it had not after 20 s, and it has since got its own handshake queue.

At ten times the capacity, the goodput is 65 to 80% of it, and an agent can still wait over 20 s. The machine was three to four times as loaded in those runs as in the one with 279, so the cost of turns by
agent is not known. Dials that are never served take about a fifth of the processor. The likely cause of the wait is that a busy agent's saves queue in the client behind hundreds of its own reads,
where the gateway cannot see them. Refusing requests early was not tried: the load generator retries after 20 ms.

## Turns between clients

After the changes above, an HTTP agent still waited 23 to 32 s at ten times the capacity, and a Go agent 8 to 13 s in `scripts/bench-writes.sh BINARY deep-overload`.
The runs below had pinned cores and a high priority on a machine with a load average of 25 to 350. Rates vary by a third between equal runs. Each figure is one run.

### HTTP

`scripts/bench-overload.sh` with the gateway on one core, 100 agents, and 3,000 to 4,000 saves/s for 12 s. The rows are cumulative, except the two marked as rejected.

| Change | Outcomes/s | Longest wait, s | New connections |
| --- | --- | --- | --- |
| before | 134 | 14, the whole run | 20,665 |
| The generator has 32 connections for each agent, and sends saves in order | 500, 388, 439 | 7.5, 8.3, 3.2 | 3,130 |
| Rejected: no limit on handshakes | 429 | 3.0 | 2,828 |
| Rejected: the same, with the old generator | 71 | 16, the whole run | 16,800 |
| 4,096 handshakes pass before the limit; a large file takes a turn for each MiB (measured together) | 316 | 5.0 | 2,747 |
| Reads take turns by `Cutlog-Client-Id`, at the indexers too | 394 | 3.6 | 2,856 |
| The generator has 16 connections (60 s) | 409 | 2.7 | 1,622 |

Most of the collapse was the load generator's. Go's `http.Transport` dials for every waiting request, and keeps the dial when the request finds another connection. Each save was a goroutine,
so later saves took all of an agent's connections, and waited on them for a predecessor that had none. The Python client has one save in flight, and the Go client two connections to a node.
The `sequence_gap` refusals were the generator's too: it counted a response that it would have retried as a refusal if the run had just ended.
Its caches of 3 MiB were too small for up to 256 edits in progress, and now grow with them; that gained nothing measurable (547 and 608, then 639 outcomes/s at slow log servers).

The servers had three faults. A new connection waited behind every pool's growth, at 100 handshakes a second. A file of 2 MiB needed 32 bulk turns of 230 ms.
And a connection that had carried no save was a flow of its own.

### Saves

`deep-overload` for 15 s: all servers on two cores, 1,000 clients, 60,000 saves/s. The median save waited 7.4 s for its acknowledgement, in the log servers' sockets. A connection's goroutine reads until its socket
is empty or its 10 ms are over, so one round of the clients took seconds, and flushes and reports waited in that round. The writer's window saw none of it, because it measured from the acknowledgement.

| Design | Outcomes/s | Longest wait, s |
| --- | --- | --- |
| before | 12,200 | 8.4 |
| a log keeps one batch in flight (rejected) | 6,900 | 13.7 |
| the window measures from admission | 6,200 | 11.0 |
| clients take turns of 16 messages | 11,000 | 5.3 |
| both | 9,800 | 3.0 |
| and a turn ends after 64 KiB | 12,600, 17,900, 12,400, 9,500 | 16.4, 4.8, 5.2, 4.1 |
| and a late acknowledgement halves the window (chosen) | 12,300, 14,700 | 2.6, 3.1 |

One batch in flight bounds nothing, because the next batch holds everything that has waited. The byte bound is for the campaign's larger records: with slow log servers it gave 978 outcomes/s and 5.0 s,
against 639 and 6.7 s. That run, and the one with the unexplained wait of 16.4 s, also kept windows for longer when the history stalled. The last two rows alternated in their last two runs.

### Not solved

- In [the final runs](earlier-figures/one-machine.md#overload), Go agents at slow indexers got 61 to 81% of a 12 s run's rate, and no less at ten times the capacity than at twice.
  The cause is unknown. The first guess was growing delta chains. But all nodes on one core carried 450 saves/s for 60 s, and only 354 and 375 in overload.
- With the old generator for 20 s, the final servers gave 151 outcomes/s and the earlier ones 202, both with waits of 21 s. The burst of handshakes may be that difference.
- `deep-overload` for 60 s gave 21,100 outcomes/s and a longest wait of 5.7 s. Its first two seconds had under 2,500 outcomes each.
- At the start of an overload, most Go clients connect to a gateway to announce their acknowledgements, as if ordering were down.
- None of these runs had an election, so the consensus timeouts are unchanged. A leader that gets no processor for 130 ms is still replaced.

## A second look, in d47d5f4

Written and measured in d47d5f4, which was never released; the other commits that are named here are not in the history. It explains the first item under "Not solved" above.
Two of its changes are in the product: a save's reservation [shrinks with its record](bugs/waiting-saves-filled-the-budget.md), and each of the generator's agents has [its own limit on bases](overloaded-group.md#changes). The changes to the benchmark's method were not [ported](archive-port.md).

### The generator was the bottleneck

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

### HTTP without a limit on connections

With `--http-pool 0` at ten times the capacity, outcomes stopped for 20 s after the burst, with the gateway 40% busy. A save reserved twice its body until it was durable, also while it waited for its predecessor.
About 600 such saves filled the budget, and the predecessors queued behind thousands of others. The reservation now shrinks to the record once that is encoded. A test with paused log servers shows the difference.

**That did not end the collapse.** Single runs of 20 s, with a generator that was itself saturated: 152 outcomes/s before, and 105 and 64 after, against 383 with pools of 16. An agent waited over 29 s in each.
The clients open 16,000 to 27,000 connections, and handshakes take 30% of the gateway. A save whose dial fails goes to the back of its client's queue, behind its own successors and reads, where the gateway cannot see it.
At twice the capacity they got 200 and 234 outcomes/s, with waits of 8 and 12 s. HTTP/2 would remove the connections, but only for clients that use it, and every limit of a connection would need a second form for a stream. It is not built.

### Later tables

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

### Still not solved

- With the gateway on one core, an outcome cost it 2,530 to 2,640 µs in overload, and 2,260 at the capacity, so the runs kept 86% and just under 90%. These are single runs, and the cause is not established.
- HTTP agents at indexers with 20 busy loops kept 67% at twice the capacity, and 112% at ten times. A fair share there is 5 reads a second, so one edit of ten files takes 2 s.
- One run had elections, and the consensus timeouts are unchanged. A leader that gets no processor for 130 ms is still replaced.

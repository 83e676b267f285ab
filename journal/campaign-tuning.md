# The campaign load on small machines

The [baseline](campaign-baseline.md) held 500 saves/s on 30 servers of 2 cores. The goal was 20,000/s, with bursts of 60,000/s, on 48.
**The goal is missed. The largest cost is the packets, on a tunnelled network.** [campaign-85212ec.md](campaign-85212ec.md) has the final figures, and [burst.md](burst.md) what followed.

Every figure is a single run. The hosts' other tenants stole up to a tenth of a machine in some runs, which alone moved a p99 from 100 to 300 ms (runs 3 and 4).
The code of a run is given by the numbered changes below, because its commits were rebased afterwards.

## The limit

The network is tunnelled, and the tunnel uses the machine's own cores. A saturated machine spent 35% to 40% in the node's process, about 35% in the tunnel and
the kernel, and 20% as steal, at **11,000 to 15,000 packets a second**, in and out together. Across the servers of run 1, the time outside the process followed the packets, not the bytes.

One second of packets to and from clients, in run 3 at 5,000 saves/s and in run 4's burst:

| Node | Requests | Responses and outcomes | Bare ACKs of clients | Bare ACKs of the node |
| --- | --- | --- | --- | --- |
| log server | 2,647 | 2,475 | 2,252 | 227 |
| indexer | 1,268 | 2,169 | 1,757 | 274 |
| indexer, overloaded | 2,988 | 3,980 | 3,675 | 2,665 |

An agent's next request on a connection comes long after TCP's 40 ms, so each exchange is three packets, and four once it waits that long in the node.
A save has three appends, two reads and an outcome: **17 packets at least**. So 20,000/s need 26 saturated machines, and 60,000/s need 78, before builds, followers and uneven load.
The design's estimate was two packets an exchange, at a third of this cost.

This is not a fixed limit of the machines. With 60 busy connections instead of 4,000 quiet ones, and nothing else to do, an indexer moved 28,000 packets and 15,000 reads a second
(run 14), at about 45 µs a packet outside the process instead of 90. I did not find out why the cost doubles. Even at that rate, 60,000 saves/s need 36 machines for their packets alone.

The profile of an indexer at 20,000/s is flat: point reads 13%, table writes 14%, socket reads 14%, socket writes 11%, blocks for followers 8%, the collector's workers 6%.
Removing all of the process's work would free less than the tunnel takes.

Three things lower the capacity further:

- **Uneven groups.** At 20,000/s, three sampled indexers got 1,300, 1,800 and 3,000 requests a second, and the busiest groups fell behind first.
  Each directory of 50,000 files is one slot, which is the likely cause; I did not confirm it.
- **Followers.** Each of 20 indexers fetches and decodes the whole history for one follower. In run 9 that saturated both resolvers, at 150 MB/s each.
- **Slowness makes the load heavier.** Slow edits conflict, and losers of many files repeat: in run 9 a save made 3.1 reads, not 1.9. An agent's 3 MiB cache then loses bases before their saves,
  and the logs stored 33 KB a save. A real process has 256 MiB. I kept the 3 MiB, so that the load is the baseline's.

## Runs

*Third:* 3 sequencers, 2 resolvers, 2 aggregators, a gateway, 6 log servers and 8 indexers, with a third of the agents, files and build size. *Small:* the same servers with the whole load.
The larger layouts have 48 machines and 15 log servers. Every run verified, except two whose verification exceeded my timeout: none of run 1's records were checked, and half of run 15's.

| Run | Servers | Code | Offered/s | Result |
| --- | --- | --- | --- | --- |
| 1 | 24 indexers | 19dad8b | 10,000, then 20,000 | p99 of 10 s at 10,000/s. Then 14,000/s, falling to **300/s**, with 5 elections and 11,800 connections to sequencers. |
| 2 | third | changes 1 to 3 | 6,667, then 20,000 | p99 0.7 to 2.8 s; 5,000/s in the burst; no election |
| 3 | third | the same, memory touched first | 5,000, then 20,000 | p99 100 ms; 8,050/s |
| 4 | third | change 4 | the same | p99 100 to 900 ms; 7,640/s |
| 5 | third | change 5 | the same | p99 130 to 850 ms; 8,220/s |
| 6 | small | change 4 | 3,000; 4,000; 5,000; cold start | p99 156, 279, 1,409 ms; all had saved after 7.5 s |
| 7 | small | change 6 | 9,000 and 45,000 for 60 s | below |
| 8 | small | change 6 | 9,000 for 10 s, then 2,000 | The queues emptied 22 s after the burst, and the p99 was normal 2 s later. |
| 9 | 26 indexers, 2 resolvers | changes 7 and 8 | 20,000, then 60,000 | 17,750/s and 16,260/s; p99 over 30 s; no election |
| 10 | 27 indexers, 3 resolvers | change 9 | 12,000, then 20,000 | p99 100 to 520 ms; then 0.5 s, rising to 16 s |
| 11 | the same | the same | 12,000, with faults; then reads at the head | see the docs |
| 12 | the same | 1ec35d8: change 10 | as run 10 | p99 180 ms; then 0.5 s, rising to 9 s |
| 13 | and 12 gateways of 4 cores | the same | 4,000, then 10,000, over HTTP | 5,800/s. The gateways were 97% busy, with 53 packets and 1.5 new connections a save. Decoding content was 21% of their profile, and JSON 17%. |
| 14 | 4, then 32 indexers | the same | 60,000 and 480,000 reads | 56,000/s and 480,000/s |
| 15 | 2 resolvers of 8 cores, 45 log servers of 2, 20 indexers of 4 | the same | 400,000 and 620,000 of 64 bytes | p99 1.3 s; then only 290,000/s. Each resolver moved 414 MB/s at both rates, probably its tunnel's limit. |
| 16 | the same, with 21 log servers and 6 indexers of 4 cores | the same | 450,000 and 610,000 | 422,000/s and 435,000/s. Feeds that had fallen behind were rebuilt from the history, once for each indexer: 30% of a resolver's profile. |

Outcomes a second (and applied ones) in each 10 s of run 7's bursts. The baseline's applied rate fell from 516 to 89 at twice its capacity.

| Offered/s | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| 9,000 | 5,324 (5,005) | 5,490 (4,876) | 5,728 (4,938) | 5,576 (4,501) | 5,199 (4,099) | 5,590 (4,372) |
| 45,000 | 6,400 (5,669) | 6,043 (5,316) | 6,054 (5,198) | 5,415 (4,519) | 4,855 (3,967) | 4,708 (3,749) |

Between the two bursts, 4,500/s no longer held: its p99 rose to 25 s.

## Changes

| | Change | Its own effect |
| --- | --- | --- |
| 1 | One system call for a write's TLS records; wider spacing of reports, feeds, pulls and follow rounds | Not separated from 2 and 3, or from the layout. A resolver's packets per save fell from 2.1 to 1.1. |
| 2 | A writer batches its records while acknowledgements are late | With 3: a log server's packets per save in overload fell from 18.4 to 10.8. |
| 3 | In that state it does not resend or roll, and announces to gateways later | With 2: no election in any later overload. Rolls had caused handshakes, and handshakes more rolls. |
| 4 | The cache evicts saved content before bases that await their save | Log bytes per save fell from 23.4 to 12.1 KB. Goodput did not change: the indexers limit it. |
| 5 | A client batches point reads while responses are late | Request packets fell from 2,988 to 1,373 a second, and an indexer's packets per save from 13.4 to 12.0. Goodput +8%, within the noise. |
| 6 | A node serves such a batch in one turn | Not measured alone. In run 5 the responses shared no packets, because flows took turns between them. |
| 7 | Reused response buffers, and four times the collector's headroom on indexers | The collector's workers fell from 10% to 6% of the process, in different layouts. |
| 8 | A client connects to a group's other member early, and prefers one that is not late | Not measured alone. It moves handshakes to the start of a run, but the step to 20,000/s in run 10 still opened 8,000 of 100,000. |
| 9 | A read waits only if two would share the batch | Not measured alone. With 13 groups, an agent reads from each about once a second, so change 5 added delay and saved little. |
| 10 | A hedge between two late nodes waits for eight latencies | With reads that no longer wait for flushes: the p99 at 20,000/s fell from 11.3 to 5.1 s. A sixth of the busiest indexer's requests had been followed by a packet of a cancellation's size. |

## Wrong guesses

- I blamed `memmove` (29% of a log server) on copying. Much of it was the first touch of a virtual machine's memory, at 250 MB/s. From run 3 on, each machine first fills its page cache.
- I expected batching reads to carry the burst. It needs several reads for one group within 400 ms, and adding groups takes that away.
- Closing sequencer connections later, to speed up a cold start, was written and dropped unmeasured. All three sequencers were near 90% busy with 11,600 handshakes,
  which were 44% of their profile, and the leader must make 4,000 in any case.
- Run 11 reported 1,027 elections. The report subtracts terms, and a sequencer that restarts raises the term by 1,024.

## Not tried

- Datagrams for reads and appends, which would remove the bare ACKs: a third of the packets.
- Sending a record to two replicas, and filling the third in bulk: a third of the log servers' packets.
- Splitting wide directories, or placing slots by load.
- Serving followers from a few nodes that own no slots.
- Opening an agent through a node that it needs anyway, so that a cold start costs the leader no handshakes.

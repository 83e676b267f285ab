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

# Each change's gain by itself, from 85212ec to f23ab09

The changes below are those of f23ab09, which release ce48c43 builds on. The table was compiled in d47d5f4, which was never released, and some commits that it names are not in the history.
Later entries replaced some of the changes: the [lengths of the rounds](one-cut-for-each-batch.md), [the feed's failover](feed-failover.md#one-rule) and [the resolver's serial backlog](resolver-replay.md).
Of those without a gain, the growing silence was [deleted](aligned-batches.md#tried-and-not-kept), and the halved window stayed. The last column names an entry of this journal.

The runs on many machines took several changes at once. This entry lists each change that was made for speed, capacity or overload, with its own effect.
Most figures are new *ablations*: f23ab09 with that one change disabled. They show the quantity that a change was meant to move, on one machine. **They do not show its share of the latency on 200 machines.**

Lists of three are alternating runs, in order. Every new run on real processes verified. A letter names a method. *Earlier* means that the linked entry already had the figure, often from one run.

| Change | Quantity | Without | With | Instrument | Entry |
| --- | --- | --- | --- | --- | --- |
| **Ordering** | | | | | |
| Rounds | a resolver's packets/s | 7,980; 10,015; 10,178 | 3,642; 3,798; 3,791 | A | rounds |
| | their cost: outcome p50, ms | 25.9, 21.0, 21.0 | 26.4, 23.3, 22.8 | A | |
| One requester | `RequestCut`/s | 3,190; 3,457; 3,468 | 402, 431, 432 | A | rounds |
| Standby aggregator | report bytes into a resolver, for a save | 414, 414, 414 | 252, 253, 254 | A | rounds |
| At most three resolvers count for a round | `Feed`/s | 11,443; 11,573; 11,470 | 6,698; 6,925; 6,859 | A | resolver-cpu |
| Two merged reports in a round | `ReportDurable`/s at a resolver | 1,910; 1,937; 1,949 | 1,031; 1,090; 1,095 | A | resolver-cpu |
| Compressed reports | bytes for a change | 329 | 141 | earlier | resolver-cpu |
| Budget of repeated cut requests | MB of `RequestCut` | 29.7, 28.5, 31.7 | 1.6, 1.3, 1.6 | B | rounds |
| | its cost: longest outcome, s | 3.4, 3.4, 3.4 | 4.2, 3.5, 3.8 | B | |
| Budget of repeated tails | MB of `ReportTails` | 65, 64, 66 | 57, 50, 51 | B | rounds |
| Direct reports without aggregators | outcome p50, ms | 950, 918, 950 | 8.7, 7.9, 7.7 | C | write-admission |
| Early cuts are kept | rewinds | 4,049 | 1,534 | 200 seeds of `TestSeeds` | write-admission |
| A standby only for a silent aggregator | outcomes/s | 123 | 150 | earlier, simulated | simulated-capacity |
| Fetches wait for late headers | outcomes/s | 243 | 279 | earlier, simulated | simulated-capacity |
| Direct reports in one second of 4, not 8 | seeds of 13 that starve an agent | 1 | 0 | earlier | simulated-capacity |
| Any message acknowledges the leader | seeds with an election | 1 of 3, in an earlier model | 0 of 33 | earlier | simulated-capacity |
| **A resolver's CPU** | | | | | |
| A round on one goroutine | µs for a change | 11.7, 12.1, 12.7 | 10.3, 10.6, 10.8 | earlier | rounds |
| Paths alias the header | µs; bytes allocated | 8.5, 8.7, 9.1; 3,170 | 8.2, 7.0, 7.8; 2,960 | D, f5b8470 | resolver-cpu |
| No map for repeated paths: **no gain in time** | the same | 8.2, 7.0, 7.8; 2,960 | 7.4, 6.7, 8.8; 2,870 | D, 6efdcb6 | resolver-cpu |
| Headers are copied late: less in two runs of three | the same | 7.4, 6.7, 8.8; 2,870 | 6.1, 6.9, 6.4; 2,540 | D, dee2a37 | resolver-cpu |
| A segment through its log: **no gain** | the same | 6.1, 6.9, 6.4; 2,540 | 6.2, 6.4, 7.0; 2,510 | D, 1ba807a | resolver-cpu |
| A serial backlog: **no gain** | the same | 6.2, 6.4, 7.0; 2,510 | 6.4, 6.3, 7.2; 2,510 | D, 8dd63ec | resolver-cpu |
| Rarer snapshots: **no gain in time** | the same | 6.4, 6.3, 7.2; 2,510 | 5.5, 6.4, 7.2; 2,010 | D, 54d6a6a | resolver-cpu |
| No copy of the `Coder`: **no gain** | the same | 7.0, 5.9, 5.9; 2,010 | 6.7, 5.9, 5.9; 2,000 | D, cbd63b1 | resolver-cpu |
| Inline headers: **no gain** | the same | 6.7, 5.9, 5.9; 2,000 | 5.6, 6.0, 6.0; 1,990 | D, 3bfeb5d | resolver-cpu |
| Recent conflicts without pointers: **no gain** | the same, without conflicts | 8.3, 7.9, 8.8; 2,890 | 9.3, 8.1, 8.6; 2,830 | D, f565615 | none |
| The feed is flushed after 64 blocks, not 8: **no gain** | messages for a cut and stream | 1.31, 0.94, 1.08 | 1.10, 0.92, 1.24 | D, as an ablation | none |
| Deep paths in a B-tree | peak memory | 3.1 GiB | 476 MiB | earlier | resolver-state |
| **The feed** | | | | | |
| Outcomes by slot | feed bytes for a save | 2,042; 2,035; 2,022 | 1,397; 1,395; 1,392 | A | feed-failover |
| One probe a second, not 20 | an idle resolver's packets/s | 8,104 | 1,418 | E | feed-failover |
| Budget of stall probes | `WatchFeed`/s | 92 | 35 | F, resolvers | feed-failover |
| A stream moves by comparison, not after 100 ms | outcomes/s at 10 times; failed seeds | 231; 4 | 255; 0 | F, resolvers | feed-failover |
| The source stops before a move | the same | 113; 16 | 202; 1 | F, indexers | simulated-capacity |
| A start inside a block reads one block | history bytes/s, as charged; failed seeds | 5,076; 1 | 850; 0 | F, resolvers | feed-failover |
| Hedged streams | an idle stream whose reads hang | never advances | advances | earlier, simulated | feed-failover |
| Failover counts from the silence; probes every 250 ms | failed seeds | 134 | 13; then 0 | earlier | feed-failover |
| One entry for each head | µs for a message, with 1,024 slots | 3.3, 4.0, 3.4 | 0.58, 0.48, 0.36 | G | none |
| | with 24 slots: **no gain** | 0.39, 0.42, 0.32 | 0.41, 0.49, 0.35 | G | |
| Outcome lookups in batches | longest outcome after a pause of 15 s | 31.7 s | 15.0 s | earlier, against 85212ec | outcome-delivery |
| **Control traffic and cold starts** | | | | | |
| Control stride | the idle leader's packets/s | 3,060 | 1,242 | E | control-traffic |
| Relays to the leader | sequencers' new connections | 1,160; 1,100; 1,099 | 0, 0, 0 | H | control-traffic |
| A cached, compressed view | MB that gateways send | 9.1, 8.6, 8.9 | 3.8, 3.6, 3.5 | H | control-traffic |
| No session tickets: **no gain** | gateways' packets | 10,574; 9,851; 9,757 | 10,569; 10,153; 10,061 | H | control-traffic |
| A random first gateway | busiest gateway's packets, over the mean | 2.28, 2.28, 2.34 | 1.05, 1.03, 1.05 | H | control-traffic |
| The third gateway is tried late | gateways' new connections | 1,474; 1,486; 1,472 | 758, 756, 758 | H, gateways paused | burst |
| The search interval grows with the stride | relayed requests | 38,090; 43,740; 42,411 | 13,161; 20,115; 19,057 | H, sequencers paused | burst |
| A later fallback from relays | sequencers' new connections | 1,255; 1,133; 1,175 | 2, 2, 0 | H, sequencers paused | burst |
| Shard weights | segments of a shard at half speed | 175 | 110 | earlier, a model | control-traffic |
| TCP keepalives after 60 s, not 15 | clients' packets for a save | 34.3, 33.7, 33.9 | 26.4, 26.8, 26.7 | I | none |
| Timer slack; raw socket calls | a log server's cores; a worker's | 0.39; 1.85 | 0.29; 1.64 | earlier, many machines | burst |
| **Reads and indexers** | | | | | |
| Slots by path | busiest of 16 groups' sent bytes, over the mean | 1.43, 1.46, 1.34 | 1.27, 1.32, 1.30 | J | slot-function |
| 1,024 slots, not 128 | busiest of 50 groups' edits, over the mean | 1.23 | 1.10 | earlier, computed | slot-function |
| Partitions | indexers' µs for a save; files of one | 624, 586, 522; 119 to 131 | 515, 477, 393; 14 | K | slot-function |
| Groups of three | burst p99 with a killed indexer, ms | 991 | 377 | earlier, many machines | burst |
| Losing puts are not pulled | bytes that an indexer pulls, for a save | 2,808; 2,779; 2,561 | 1,938; 2,048; 2,203 | L | burst |
| Pull interval by the square root | the same (its calls/s) | 5,675; 4,934; 5,959 (191 to 198) | 1,938; 2,048; 2,203 (160 to 164) | L | read-tier |
| `latest` ignores the live position: **no gain** | read p99, ms | 4.5, 3.4, 3.1 | 8.0, 4.8, 3.8 | K | feed-failover |
| A lagging indexer refuses, and holds no read | read p50 in ms; requests | 205; 2,746 to 3,027 | 1.5, 1.3, 1.3; 3,784 to 3,904 | M | feed-failover |
| One hedge rule, without pacers: **no clear gain** | cancelled calls/s | 12.3, 11.6, 12.2 | 14.0, 14.5, 11.9 | N, 54a7b4c | feed-failover |
| | read p99 on saturated indexers, ms | 3,998; 203; 655 | 126, 90, 770 | O, 54a7b4c | |
| A latency's half-life of 10 s, not 2 | cancelled calls/s | 12.4, 12.4, 9.2 | 6.8, 6.2, 7.2 | N | feed-failover |
| Standby connections after 3 calls, not 6 | read p99 in ms; connections | 158, 174, 188; 968 to 1,001 | 143, 145, 145; 1,104 to 1,157 | P | none |
| Pages of 3 ms, not 10: **no gain** | read p99 beside builds, ms | 7.9, 6.2, 7.3 | 10.0, 7.6, 6.5 | K, with builds | slot-function |
| One budget for a scan's pages: **no clear gain** | the client's MB; pages/s | 490, 456, 500; 81 | 443, 481, 262; 198 | Q | slot-function |
| Four cursors for each group | a scan with one slow group, s | 2.23, 2.17, 2.18 | 0.74, 0.74, 0.74 | earlier, stubs | client-cpu |
| A snapshot after many removals | ms of CPU to list the empty tree | 128, 162, 146 | 0.55, 0.43, 0.42 | R | history-on-indexers |
| A directory's first file is remembered | s of CPU for 20 collisions | 4.1 | 0.38 | earlier | history-on-indexers |
| The collector's headroom is bounded | peak GiB | 2.3 to 2.8 | 1.7 to 2.0 | earlier | delta-bases |
| **Followers** | | | | | |
| One compressed stream on a gateway | resolvers' bytes for a change | 3,630 to 3,690 | 1,190 to 1,210 | earlier | followers |
| Gateways share one stream | resolvers' page bytes for a change | 852, 835, 840 | 213, 210, 210 | J | followers |
| The history resolver: **a loss** with four resolvers | busiest resolver's sent bytes for a change | 453, 467, 450 | 532, 544, 543 | J | followers |
| Followers move by load | busiest gateway's bytes, over the mean | 1.22, 1.57, 1.39 | 1.04, 1.04, 1.04 | J | followers |
| One page in 16 from any resolver: **no gain** | followers' p99, ms | 126, 129, 111 | 116, 101, 124 | S | followers |
| **Writers and clients** | | | | | |
| Queries instead of resends, without the pacer | longest wait, s | 9.0, 16.4, 1.6 | 2.9, 2.5, 1.8 | T, 7f5aadd | late-is-not-dead |
| | on one core | 25.9, 23.4, 27.9 | 14.4, 9.7, 9.6 | | |
| | its cost on one core: outcomes/s | 4,030; 3,836; 4,458 | 3,413; 3,377; 3,278 | | |
| Timeouts follow the peak delay | queries for 100 late outcomes | 400 | 6 | earlier, virtual time | late-is-not-dead |
| A sample starts at the log's move | longest outcome with a paused indexer, ms | 1,210 | 112 to 173 | earlier | one-machine |
| A late shard is kept; a slow indexer is left | one seed each | starves; 8 s of backlog | passes | earlier | simulated-capacity |
| The allowed silence grows with the wait: **no gain** | failed seeds of 64 | 1 | 1, with equal counts | F, indexers | late-is-not-dead |
| Any indexer's own advance counts | the same | 5 | 1 | F, indexers | simulated-capacity |
| The former subscription lasts | the same | 2 | 1 | F, indexers | simulated-capacity |
| The window advances by pairs: **no clear gain** | the same; outcomes/s at 2 times | 1; 181 | 1; 183 | F, indexers | simulated-capacity |
| The window ignores a latency without a queue | outcome p50, ms | 5,243; 7,995; 3,572 | 492, 504, 500 | U | write-admission |
| The lag counts from admission | failed seeds of 16 | 2 | 0 | F, log servers | overload |
| | on real processes, **no gain**: longest wait, s | 2.0, 2.0, 2.3 | 2.4, 1.6, 1.8 | T | |
| A late acknowledgement halves the window: **no gain** | longest wait, s; failed seeds | 1.8, 1.6, 1.3; 0 | 2.4, 1.6, 1.8; 0 | T, F | overload |
| Clients take turns: **no clear gain** | longest wait, s | 1.7, 3.2, 1.6 | 2.4, 1.6, 1.8 | T | overload |
| A base is kept until its save | KB stored for a save | 91, 95, 96 | 11, 11, 11 | earlier, with other changes | delta-bases |
| A piece table | µs for an aged chain | 190, 193, 184 | 181, 179, 172 | earlier | client-cpu |
| Pooled buffers | the same | 181, 179, 172 | 157, 186, 149 | earlier | client-cpu |
| A dense index of the changed range | bytes of a delta | 518 | 485 | earlier | client-cpu |
| **HTTP overload** | | | | | |
| The queue of handshakes, and a wait for predecessors | outcomes/s | 106, then under 10 | 279 | earlier, in steps | overload |
| A burst of 4,096 handshakes: **no gain** | outcomes/s | 638, 552, 723 | 517, 631, 691 | V | overload |
| | with busy loops | 157, 239, 211 | 166, 156, 173 | | |
| Turns of 1 MiB: **no gain** | outcomes/s | 652, 537, 702 | 517, 631, 691 | V | overload |
| | with busy loops: longest wait, s | 7.2, 6.1, 5.6 | 6.0, 5.9, 5.5 | | |
| Turns by client ID: a little less in five runs of six | longest wait, s | 1.9, 2.2, 1.7 | 2.3, 1.5, 1.2 | V | overload |
| | with busy loops | 6.2, 7.0, 6.1 | 6.0, 5.9, 5.5 | | |

## What shows no gain

A bold remark holds for that instrument only. These limits matter before a change is deleted:

- D varies by 15% between equal runs, so it cannot see a step of a few percent. Its changes all apply, so it never stores a conflict. Its rounds are not spaced.
- The history resolver leaves three of four resolvers to feed. It was meant for eight resolvers and 120 indexers, which was not run.
- K's indexers were not saturated. F never reaches the overload for which the allowed silence grows, and S makes a resolver pause, where the sampling is meant for one that lags and still responds.
- T offered 2 to 3.5 times what the servers carried, against five times in the earlier single runs that showed a gain. With all servers on one core, no run of these ablations ended within 130 s.
- In V all agents start together. It has no new agent that arrives during the overload, which the burst of handshakes is meant for.
- No change of H shortened the time until all agents had saved. They move counts only, at this size.

**Not measured by themselves:** the budget of 1,000 fetches a second (C reached only 10), the ping before a follower's fallback, the limit of a turn to 64 KiB beyond its earlier single runs,
and three rules of liveness that have only their tests: one record after a refusal, leaving a lagging indexer at an equal position, and paging in the next round.

## Methods

One build of f23ab09 had a switch for each change, selected by an environment variable. A switch restores the former constant or skips the new branch. Where a row names a commit, that commit ran against its parent.
Each run had a new `cutlog dev` cluster on tmpfs, and `cutlog bench --json --messages`. A pause is `SIGSTOP`. *Campaign* is `--profile campaign` without bursts, churn, builds or followers, and with `--build-files 1000`.
The machine had 32 cores. Up to seven runs went at once, each on 4 to 16 cores. E, R and the ablation in D ran on a machine with a load average above 100.

| | Cluster | Load, and notes on the switches |
| --- | --- | --- |
| A | 48 indexers, 8 resolvers, 36 log servers, 4 aggregators, 4 gateways; 4 ms flushes | 2,000 agents, 4,000 saves/s of three files of 256 bytes, 6 s. Without rounds all intervals are 0, but the standbys and the header timeout stay. `ReportTails` did not change, because a flush is longer than their interval. |
| B | 4 indexers, 3 resolvers, 18 log servers | 16,000 agents, 8,000 saves/s, 7 s; all sequencers pause for 3 s |
| C | as B | 2,000 saves/s, 8 s; both aggregators pause for 7 s. The figure is that of the sixth second. |
| D | `BenchmarkRole -cpu 2 -benchtime 400000x -benchmem` | The ablation counted `Feed` messages in 200,000 changes. |
| E | 128 indexers, 3 resolvers, 51 log servers, 4 aggregators, 2 gateways | 1 save/s for 6 s; one run each |
| F | `TestOverload -seed-step 10 -max-failures 99` | 16 seeds from 1 (slow resolvers), 2 (indexers) or 10 (log servers); 64 where stated. Rates are means over the seeds that reached the phase. The 100 ms rule is the mutant's, and also moves before the source stops. Seed 92 fails without any ablation. |
| G | `feed.Machine.Step` with an empty `Feed`, and a host that does nothing | 1b52558 |
| H | as A, with TLS | campaign, `--cold-start`, 400 agents, 100 saves/s, 6 s. All gateways pause for 1.2 s, or all sequencers for 2.2 s, from 0.15 s on. |
| I | 48 indexers, 3 resolvers | campaign, 100 agents, 50 saves/s, 70 s. These agents are ten times as slow as the real campaign's. |
| J | 32 indexers, 4 resolvers, 4 gateways | campaign, 200 agents on 8 clients, 40,000 files, 1,200 saves/s; 10 s with 20 followers, or for the slots 8 s without |
| K | 2 indexers, 2 resolvers, `GOMAXPROCS=2` | campaign, 64 agents, 31,000 files, 940 saves/s, 12 s: one group's share of the burst. Without partitions each slot has its own tables. With builds: one of 10,000 files a second, 40,000 files, 500 saves/s, and both indexers on two cores. |
| L | 2 indexers, 2 resolvers, 51 log servers | as K. About 16% of the saves lose. |
| M | 4 indexers, 2 resolvers | campaign, 100 agents, 200 saves/s, 6 s; both resolvers pause for 4 s. The p50 is that of the fourth second. The switch holds a read for 200 ms. |
| N | 32 indexers, 3 resolvers | campaign, 100 agents, 200 saves/s, 25 s; two indexers pause for 270 ms in every 300. The parent of 54a7b4c needs that commit's two new files of `feed` to compile. |
| O | 4 indexers on one core with a busy loop, 2 resolvers | campaign, 200 agents, a burst of 2,500 saves/s for 10 s |
| P | 16 indexers, 3 resolvers, TLS | campaign, 100 agents, 200 saves/s, 9 s; every other indexer pauses for 2 s |
| Q | 64 indexers, 3 resolvers | a build of 20,000 files each second, for 6 s. The switch gives each group pages of 1 MiB. Builds took 219 to 248 ms in both. |
| R | the harness of `TestScansDoNotVisitManyDeletedFiles`, with production page limits | 100,000 files are put and deleted |
| S | 4 indexers, 4 resolvers, 2 gateways | campaign, 500 saves/s, 4 followers, 8 s; the history resolver pauses for 180 ms in every 200 |
| T | the default cluster with TLS, on two cores | 1,000 agents with their own connections, files of 1,000 bytes; 60,000 saves/s for 10 s, or 25,000 for 7f5aadd |
| U | the default cluster, with 200 ms flushes | one agent, 10 saves/s, 12 s |
| V | the default cluster with TLS; the gateway on one core | campaign over HTTP, 100 agents, 4,000 saves/s for 12 s; also with two busy loops on that core |

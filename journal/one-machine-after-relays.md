# One machine after the append relays

**Edits past capacity lose less, and their p99 below capacity is lower. The rate at a p99 under 200 ms has barely moved:** 37,200/s, three times PostgreSQL's 12,400.
**A campaign save costs the servers 15% fewer packets, but 5 to 16% more CPU.** A proxy's CPU rose by 6 to 8%.

Each series used a fresh virtual machine with 32 AMD EPYC cores that ran nothing else, after 100 GB of its memory had been touched. "Before" is 9f3dbb30.
The two commits alternated, three runs each. Every run of cutlog verified, and all runs are listed. No change was measured alone, so the causes below are guesses.

## Edits

The load is that of [the performance page](../docs/performance.md#edits-beside-postgresql). A run is one cluster, with 6 s at each rate, in rising order. The applied rate includes the time to drain the backlog.
`scripts/bench_saves.py BINARY edits --seconds 6 --rates ...` is the equivalent, but takes a checkpoint before the load, and stops after a p99 above 400 ms.

The first series measured 71c5b9ef. The balancing of reads changed after it, so a second series measured cc241e89. The docs have the second.

| | First: before | 71c5b9ef | Second: before | cc241e89 |
| --- | --- | --- | --- | --- |
| Most applied/s at a p99 under 200 ms | 33,600; 34,000; 34,200 | 33,700; 37,400; 37,100 | 33,400; 33,800; 37,400 | 40,300; 37,200; 34,200 |
| The same under 100 ms | 29,700; 34,000; 34,200 | 29,700; 34,300; 34,400 | 19,500; 25,100; 19,400 | 34,100; 34,200; 34,200 |
| Applied of 60,000/s, as a share of the run's peak | 70%; 87%; 88% | 96%; 100%; 95% | 87%; 95%; 94% | 91%; 92%; 94% |
| The lowest share from 40,000/s on | 70%; 84%; 88% | 95%; 87%; 92% | 86%; 74%; 85% | 91%; 92%; 81% |
| Servers' µs for an edit at 36,000/s | 285; 280; 272 | 277; 260; 253 | 271; 275; 265 | 268; 266; 262 |
| The generator's | 389; 388; 381 | 376; 360; 361 | 375; 377; 374 | 372; 373; 365 |
| Cores that other tenants took, on average | 0.57; 0.03; 0.01 | 0.07; 0.01; 0.01 | 0.81; 0.32; 0.01 | 0.01; 0.01; 0.27 |

The goal past capacity is 90% of the peak. **All six runs of the new commits meet it at 60,000/s, narrowly, and two miss it at one other rate.**

- The 87% is at 50,000/s, in a run whose peak came later, at 60,000/s. It is 92% of the peak before it.
- The 81% is at 40,000/s, with a p99 of 1.2 s, in the run that lost 0.27 cores. The next rate recovered. I did not find the cause.

The three worst runs of 9f3dbb30 at 40,000/s also lost cores, so the comparison overstates the gain. Its undisturbed runs fell to between 84 and 88%.
I took no profile and changed no code, so the suspected lock, [a link's mutex in `recordSample`](saturated-client.md#a-window-of-reads-while-goroutines-queue), is neither confirmed nor excluded.

At 60,000/s the first run of 9f3dbb30 left 41,273 edits refused or unanswered, with a drain timeout of 5 s. No other step had a failed edit.

| First series: offered/s | Before: applied/s | p99, ms | 71c5b9ef: applied/s | p99, ms |
| --- | --- | --- | --- | --- |
| 10,000 | 9,792; 9,845; 9,910 | 53; 54; 53 | 9,839; 9,926; 9,894 | 50; 31; 37 |
| 20,000 | 19,450; 19,581; 19,540 | 113; 99; 54 | 19,575; 19,620; 19,617 | 52; 52; 47 |
| 26,000 | 24,946; 25,005; 25,195 | 122; 86; 66 | 24,936; 25,096; 25,238 | 69; 50; 70 |
| 31,000 | 29,685; 29,453; 29,719 | 77; 145; 123 | 29,697; 29,687; 29,894 | 92; 60; 52 |
| 36,000 | 33,630; 34,014; 34,186 | 145; 82; 96 | 33,744; 34,288; 34,380 | 137; 60; 63 |
| 40,000 | 26,938; 34,604; 35,885 | 2,228; 360; 373 | 36,878; 37,359; 37,139 | 207; 145; 162 |
| 44,000 | 26,837; 32,428; 34,502 | 2,982; 1,491; 983 | 36,518; 38,407; 40,141 | 893; 606; 279 |
| 50,000 | 24,476; 29,143; 33,049 | 4,588; 3,310; 2,228 | 35,127; 35,510; 36,793 | 1,851; 1,819; 1,589 |
| 60,000 | 23,431; 29,964; 31,692 | 6,423; 4,522; 3,899 | 35,289; 40,753; 38,112 | 3,047; 2,015; 2,556 |

| Second series: offered/s | Before: applied/s | p99, ms | cc241e89: applied/s | p99, ms |
| --- | --- | --- | --- | --- |
| 10,000 | 9,870; 9,972; 9,837 | 55; 38; 55 | 9,907; 9,886; 9,972 | 35; 39; 42 |
| 20,000 | 19,472; 19,588; 19,420 | 57; 46; 41 | 19,575; 19,550; 19,558 | 46; 35; 43 |
| 26,000 | 24,900; 25,085; 25,058 | 121; 83; 133 | 25,044; 25,030; 25,318 | 59; 62; 67 |
| 31,000 | 29,426; 29,596; 29,570 | 121; 118; 126 | 29,841; 29,872; 29,929 | 53; 55; 53 |
| 36,000 | 33,430; 33,816; 33,798 | 105; 145; 180 | 34,057; 34,239; 34,151 | 81; 82; 89 |
| 40,000 | 29,773; 25,969; 37,433 | 1,524; 2,458; 115 | 36,575; 37,179; 30,388 | 324; 174; 1,163 |
| 44,000 | 28,638; 35,111; 32,634 | 2,523; 836; 1,442 | 40,260; 38,903; 37,485 | 150; 442; 762 |
| 50,000 | 30,251; 35,180; 31,734 | 2,949; 1,901; 2,720 | 36,745; 36,001; 36,821 | 1,442; 1,704; 1,360 |
| 60,000 | 29,217; 33,540; 35,356 | 4,784; 3,473; 3,047 | 36,603; 35,657; 35,185 | 2,785; 2,982; 3,080 |

PostgreSQL 18.6 ran once in each round. Its run ended when it answered less than 90% of the offered rate.

| Offered/s | First series: applied/s | p99, ms | Second series: applied/s | p99, ms |
| --- | --- | --- | --- | --- |
| 5,000 | 4,999; 5,061; 4,994 | 27; 30; 33 | 5,005; 4,998; 5,015 | 28; 33; 33 |
| 8,000 | 7,926; 7,991; 7,905 | 34; 40; 36 | 8,030; 8,006; 8,006 | 36; 34; 33 |
| 9,500 | 9,511; 9,430; 9,529 | 44; 39; 34 | 9,460; 9,529; 9,505 | 35; 35; 34 |
| 11,000 | 10,900; 10,921; 10,863 | 49; 39; 39 | 10,914; 10,919; 10,918 | 40; 44; 38 |
| 12,500 | 11,241; 12,377; 9,383 | 372; 46; 1,575 | 12,397; 12,431; 12,337 | 45; 52; 42 |
| 14,000 | 10,927; 12,886; not run | 1,027; 275; not run | 12,755; 12,955; 11,970 | 304; 220; 677 |
| 16,000 | not run; 12,775; not run | not run; 881; not run | 12,324; 12,520; 13,142 | 1,263; 1,054; 757 |

## The campaign

This is 8% of the load, with TLS and 4 ms flushes: 320 agents, 160,000 files, 12 indexers, 6 log servers, 3 resolvers and 2 aggregators. The servers share 14 cores, with two threads each.
It offers 1,600 saves/s for 8 s, 4,800 for 12 s, and 1,600 for 4 s. `scripts/bench_saves.py BINARY campaign` is the equivalent, but forces a checkpoint in the burst, and these runs had only the periodic ones. No save failed.

| For a save | Before | a7b91947 |
| --- | --- | --- |
| Burst: median, ms | 26.1; 25.3; 25.3 | 25.1; 24.6; 25.3 |
| p99, ms | 59; 63; 75 | 57; 55; 66 |
| p99 of a read, ms | 15.4; 10.4; 13.2 | 10.0; 8.3; 17.2 |
| Servers' packets | 21.7; 21.5; 21.5 | 18.3; 18.2; 18.2 |
| of which log servers; indexers | 8.2; 10.3 | 4.9; 9.7 |
| Agents' packets | 16.1; 15.9; 16.0 | 11.4; 11.5; 11.4 |
| Servers' CPU, µs | 1,045; 980; 982 | **1,122; 1,026; 1,136** |
| of which indexers | 525; 493; 491 | 541; 499; 549 |
| log servers | 297; 278; 280 | **326; 297; 330** |
| sequencers | 80; 75; 76 | **97; 86; 98** |
| resolvers | 100; 93; 95 | **112; 101; 112** |
| Agents' CPU, µs | 1,734; 1,626; 1,658 | 1,675; 1,570; 1,683 |
| KB sent by log servers; by agents | 5.7; 10.2 | **9.8**; 5.7 |
| At 1,600/s: median, ms | 24.1; 23.3; 23.3 | 21.8; 21.8; 22.3 |
| p99, ms | 37; 41; 52 | 39; 43; 44 |
| Servers' packets | 35.5; 35.5; 34.9 | 34.2; 34.6; 34.4 |
| Servers' CPU, µs | 1,894; 1,717; 1,605 | **1,966; 1,856; 2,106** |
| The same cluster without load, cores | 0.28; 0.27; 0.32 | 0.25; 0.28; 0.31 |

The servers' CPU rose in every pair, at both rates, and the agents' did not in the burst. So it is a regression, and not only a slower machine.
[Relays](append-relay.md) move two copies of a record from the agent to a log server, which may explain the log servers' part: on loopback a packet is cheap. The rise of the sequencers and resolvers was not profiled.
The goal of 15 packets is not met with Go agents at this size.

## The campaign through proxies

`scripts/bench_proxy.py BINARY campaign --routes proxy` has the same burst, with a checkpoint, and 4 proxies that share 16 cores with their agents. No save failed.

| For a save in the burst | Before | a7b91947 |
| --- | --- | --- |
| Median, ms | 77; 42; 101 | 31; 30; 35 |
| p99, ms | 500; 148; 1,081 | 77; 79; 95 |
| p99 of a read, ms | 393; 64; 852 | 25; 23; 33 |
| Servers' packets | 14.2; 14.1; 14.5 | 13.2; 13.2; 13.6 |
| Servers' CPU, µs | 1,002; 981; 1,041 | 971; 963; 1,045 |
| Proxies' CPU, µs | 2,013; 1,964; 2,059 | **2,128; 2,120; 2,197** |
| The generator's agents' CPU, µs | 1,330; 1,265; 1,346 | 992; 995; 1,005 |

**The lower latency may be the generator's gain, and not the product's.** Each commit ran its own generator, and the old one left those 16 cores saturated.
The proxies' rise contradicts [the gain of 4 to 7% on one core](agent-machine-cpu.md#result). A saturated process shares more system calls, which may explain it.

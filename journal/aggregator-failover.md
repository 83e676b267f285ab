# Two aggregators for each shard, against failover

## Problem

Every outcome passes through an aggregator, so a paused or dead one must not stall its shards. Reporting to two hides the fault, but doubles the reports, the aggregators' work and the
indexers' input. The first measure is the save-to-outcome p99, healthy and during faults; CPU is the second.

## Options

- **Two:** each log server reports to both aggregators of its shard, and the indexers drop the duplicates. Nothing detects a failure.
- **Failover:** commit 1467e21, about 180 more lines, reverted by the next commit.
  - A shard reports to one aggregator, selected by the parity of an epoch. The member that increments the epoch tells its peers, and the highest wins. While there is load, they repeat it every 100 ms.
  - A probe follows a report at most every 4 ms. A broken connection, or 10 ms without an answer, increments the epoch. The timeout doubles while neither aggregator answers.
  - A tail that stays uncut for 250 ms does so too, because an aggregator can answer probes and not reach the indexers. Repeated tails still go to both.
  - After a move, each member resends its *reports* since 5 ms before the last answered probe, with their headers, and then all recent *tails* that it does not know to be cut.

## Measurements

One shard under `cutlog dev`, on a 32-core virtual machine that other jobs shared. The designs alternated, and every run verified. *Steal* is in cores; a run with more than about 1 is visibly slower.
Both designs are built on commit 3d2642b. Many shards, separate machines and partitions were not measured. The variant passes the simulator's 300 default seeds.

### Healthy

The commands of [performance.md](earlier-figures/one-machine.md), with `--rate 20000` or `--rate 60000` for 5 s.

| Saves/s | Design | Outcome p50, ms | p99, ms | Server CPU per save, µs | Steal |
| --- | --- | --- | --- | --- | --- |
| 20,000 | two | 4.2, 4.4, 3.7, 4.4, 3.5, 6.7 | 8.1, 7.9, 5.8, 8.7, 5.0, 18.9 | 419, 424, 425, 414, 412, 391 | 0.4, 0.4, 0.1, 0.6, 0.0, 2.0 |
| 20,000 | failover | 4.5, 4.1, 4.3, 4.4, 3.5, 4.7 | 9.9, 7.0, 7.4, 13.7, 5.2, 8.1 | 370, 395, 395, 336, 379, 408 | 0.6, 0.1, 0.2, 0.2, 0.0, 0.2 |
| 20,000 | failover, 4 ms | 6.0, 4.7, 4.0 | 12.3, 10.1, 6.7 | 353, 378, 389 | 1.7, 0.9, 0.2 |
| 60,000 | two | 7.4, 6.0, 5.3, 5.0, 4.2, 5.8 | 16.9, 12.8, 11.8, 9.3, 7.4, 11.6 | 143, 144, 151, 152, 151, 158 | 1.3, 0.7, 0.3, 0.2, 0.1, 0.1 |
| 60,000 | failover | 10.5, 5.4, 5.6, 5.2, 4.3, 6.2 | 38.9, 13.4, 11.0, 9.9, 7.8, 12.7 | 123, 139, 141, 141, 140, 145 | 2.6, 0.4, 0.4, 0.3, 0.1, 0.2 |
| 60,000 | failover, 4 ms | 6.6, 7.9, 4.9 | 62.0, 49.7, 9.3 | 136, 127, 140 | 0.7, 1.1, 0.2 |

The medians of the p99 are equal: 8.0 against 7.8 ms, and 11.7 against 11.9 ms. Failover saves 7% of the CPU at both rates: 417 against 387 µs, and 151 against 141 µs.
At 20,000/s the aggregators save 25 µs and the indexers 11; at 60,000/s, 8 and 4. The log servers save nothing. In failover's run with 336 µs and 13.7 ms, other jobs used at least 6 cores.

### Faults

`go test ./test/faults -run '^$' -bench 'FaultTable/aggregator' -benchtime 1x`, and the same with `-rate 60000`. Both designs ran the benchmark of the variant's commit, which hits the aggregator that is
active and also prints the p99 of the whole 8 s run. The other figures are the **longest** waits, in ms, before the 2 s fault, during it, and after the node's return.

| Saves/s | Fault | Design | Outcome before | **Outcome during** | Acknowledgement during | Outcome after | p99 of the run | Steal |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 20,000 | pause | two | 13, 10, 9 | 14, 8, 12 | 11, 8, 10 | 19, 14, 40 | 14, 8, 8 | 1.5, 0.3, 0.5 |
| 20,000 | pause | failover | 14, 6, 15 | 25, 25, 28 | 11, 8, 19 | 42, 10, 16 | 19, 5, 15 | 0.6, 0.1, 1.0 |
| 20,000 | pause | failover, reports only | 7, 9, 12 | 22, 20, 23 | 7, 10, 8 | 13, 13, 19 | 6, 10, 11 | 0.1, 1.0, 0.9 |
| 20,000 | pause | failover, tails only | 7, 9, 11 | 30, 33, 31 | 18, 6, 11 | 17, 8, 10 | 11, 6, 10 | 0.6, 0.2, 0.5 |
| 20,000 | kill | two | 27, 10, 12 | 15, 11, 10 | 11, 7, 7 | 48, 12, 11 | 13, 6, 8 | 1.5, 0.3, 0.5 |
| 20,000 | kill | failover | 9, 10, 16 | 44, 18, 19 | 30, 6, 7 | 10, 11, 12 | 12, 6, 9 | 0.6, 0.1, 1.0 |
| 20,000 | stop | two | 17, 13, 11 | 13, 11, 9 | 9, 8, 6 | 16, 11, 12 | 13, 7, 8 | 1.5, 0.3, 0.5 |
| 20,000 | stop | failover | 10, 8, 10 | 21, 17, 23 | 13, 8, 6 | 9, 10, 11 | 8, 7, 7 | 0.6, 0.1, 1.0 |
| 60,000 | pause | two | 15, 14, 58, 16, 20, 44 | 41, 26, 28, 29, 35, 32 | 32, 22, 22, 23, 28, 24 | 28, 22, 15, 26, 38, 118 | 13, 11, 17, 14, 17, 57 | 0.3, 0.2, 0.4, 1.4, 0.8, 0.4 |
| 60,000 | pause | failover | 12, 14, 25 | 35, 56, 38 | 17, 48, 25 | 16, 27, 46 | 10, 23, 28 | 0.2, 0.7, 2.3 |
| 60,000 | pause | failover, reports only | 12, 35, 18 | 40, 75, 32 | 30, 59, 26 | 25, 161, 25 | 12, 87, 18 | 0.8, 0.6, 0.5 |
| 60,000 | kill | two | 9, 15, 8, 29, 19, 17 | 16, 20, 17, 86, 28, 34 | 13, 15, 12, 65, 22, 22 | 41, 24, 19, 39, 28, 32 | 18, 10, 10, 35, 15, 14 | 0.3, 0.2, 0.4, 1.4, 0.8, 0.4 |
| 60,000 | kill | failover | 12, 17, 40 | 58, 36, 53 | 25, 24, 43 | 37, 64, 45 | 22, 21, 30 | 0.2, 0.7, 2.3 |
| 60,000 | kill | failover, reports only | 20, 30, 22 | 31, 49, 35 | 17, 45, 29 | 27, 38, 34 | 15, 26, 17 | 0.8, 0.6, 0.5 |
| 60,000 | stop | two | 10, 10, 13, 16, 17, 18 | 19, 17, 25, 31, 47, 36 | 16, 14, 19, 24, 35, 22 | 16, 15, 24, 27, 38, 22 | 9, 8, 13, 15, 22, 18 | 0.3, 0.2, 0.4, 1.4, 0.8, 0.4 |
| 60,000 | stop | failover | 19, 21, 26 | 102, 76, 56 | 37, 27, 45 | 21, 17, 24 | 51, 44, 25 | 0.2, 0.7, 2.3 |
| 60,000 | stop | failover, reports only | 23, 17, 18 | 40, 35, 29 | 30, 26, 21 | 24, 37, 27 | 18, 25, 14 | 0.8, 0.6, 0.5 |

Medians over the three faults:

| Saves/s | Longest outcome during the fault: two, failover | p99 of the run: two, failover |
| --- | --- | --- |
| 20,000 | 11, 23 | 8, 8 |
| 60,000 | 28, 56 (35 with reports only) | 14, 25 (18 with reports only) |

## What failed, and wrong guesses

- **A timeout of 4 ms**, with a probe every 2 ms, moved a healthy shard 83 times in two of three runs at 60,000/s, and the p99 rose to 62 and 50 ms. With 10 ms no healthy run moved.
  So the timeout cannot be much shorter here, and it is as long as the whole p99 goal at 20,000/s.
- **Resending every uncut tail costs more than it gains.** A log server learns of a cut only by a query after 100 ms, so it resends the tails of most active segments. Resending only the reports (the variant without the
  last loop of `adoptEpoch`) took 20 to 23 ms in a pause, against 25 to 28 ms with both. It is the better failover, though a tail that it misses waits 200 ms for its repeat. Only the tails, whose headers the indexers must
  then fetch, took 30 to 33 ms.
- **A kill was expected to cost nothing**, because the connection breaks. It cost 18 ms or more, and a graceful stop at 60,000/s was the worst case. The cause was not traced.
- **The first version moved a healthy shard 3 to 10 times in 5 s**, also with a timeout of 30 ms. It took any repeated tail for a stall, but rounds run late, so some tails reach their repeat before their first query.
  Waiting half a round more removed all of these moves. Its healthy p99 was 7.8 and 9.3 ms at 20,000/s, beside 6.3 and 11.4 ms for two, and 14.2 and 28.2 ms at 60,000/s, beside 13.2 and 17.4 ms.
  Its longest outcomes in a pause, a kill and a stop were 18, 20 and 18 ms, beside 12, 12 and 9 ms. Its other trial runs are left out.
- **The emulation overstated the gain.** Before failover was built, a cluster with one aggregator stopped stood in for its healthy path ([table](save-path.md#the-hop-through-the-indexers)). There the second aggregator
  cost 7% of the CPU and about 1 ms at the median. The CPU was right. The millisecond did not appear: the medians of the p50 are 4.3 against 4.4 ms, and 5.5 ms for both.

## Decision

Two stay. The healthy p99 is the same, and during a fault failover about doubles the longest outcome. With reports only, it adds about 10 ms at 20,000/s and 7 ms at 60,000/s.
Every design stays within the target of 250 ms. Failover's gain is 7% of the CPU, which is the second measure.
It also needs a timeout that fits the network and the load, and two aggregators need none.

A small cluster has a simpler way to save that CPU. In the emulation's runs `--aggregators 0` was as cheap as one aggregator and no slower, so it suits a cluster of a few shards;
with hundreds of log servers each indexer would receive all their reports.

A large cluster now sends only the tails to both: see [rounds](rounds.md).

## A paused primary, with busy resolvers

This was first built and measured in d47d5f4.

On 200 servers at 60,000 saves/s, a pause of 2 s of one of four aggregators raised the median from 80 to 344 ms and the longest wait by 790 ms. A kill added 690 ms.
`TestPauseOfAnAggregator` shows a similar delay: 1,000 saves/s, two aggregators that are 40% busy, resolvers that are 70% busy, and disk work of up to 50 ms, so that some fetches time out.
The overload seeds' own calibration (117 saves/s, 4 ms) did not: it added only about 55 ms. So the causes below are those of the model. They fit the cluster's figures, but were not traced there.

1. **Slow fetches postponed the switch.** The timeout for a silent primary was 250 ms plus up to 500 ms while fetches were slow, and until then a missing header was left to the primary.
   The pause itself caused those fetches. The timeout no longer depends on them.
2. **The fetches lasted for at least 210 ms.** A primary that sends no report at all is now silent after 160 ms.
3. **The resumed primary forwarded its backlog,** and both aggregators then sent the headers for another second. A resolver now sends `WatchHeaders` to the primary too, which omits
   its headers for 250 ms, while the standby sends them for 500 ms. The resolver renews both until the primary has caught up, so the return needs no message and leaves no gap.

Seeds 1 to 18, median and range. The counts are for each resolver.

| Changes | Added to the longest wait, ms | Duplicate headers | Fetches |
| --- | --- | --- | --- |
| none | 207 (11 to 720) | 1,460 (979 to 2,036) | 26 (16 to 55) |
| only 1 | 69 (11 to 171) | 1,420 (845 to 2,036) | 26 (11 to 55) |
| only 2 | 109 (10 to 660) | 1,519 (953 to 2,020) | 20 (11 to 36) |
| only 3 | 208 (11 to 600) | 248 (198 to 399) | 24 (15 to 55) |
| all | 35 (10 to 131) | 227 (172 to 392) | 18 (10 to 38) |

Seeds 19 to 40 added at most 87 ms. Without change 2, an earlier form of the test had two seeds of 12 near 200 ms.
With real processes (`cutlog dev`, 18 log servers, 2 aggregators, 3 resolvers, 5,000 saves/s for 12 s on six cores, one verified run each) the resolvers were not busy, and the pause was invisible before and after:
the longest outcome took 146 and 153 ms. The fetches fell from about 545 to 300. The 200 servers were not measured again.

Shorter timeouts switch when both aggregators are only late. The log servers then send every header to both, which makes the other one silent too.

| Timeout | Added to the longest wait | Overload seeds |
| --- | --- | --- |
| 40 ms without a header of the shard | up to 47 ms | fail, with slow aggregators and with slow resolvers; 2 of 12 seeds switched before the pause |
| 80 or 120 ms of that | not measured | all three with slow aggregators fail: an overloaded one reads its log servers in turn |
| 80 or 100 ms without any report | up to 57 or 105 ms | one of three with slow aggregators fails, and at 80 ms one with slow resolvers |
| 120 ms of that | up to 105 ms | one of ten fails, and another loses 30% of its capacity |
| 160 ms of that | up to 110 ms | all twelve pass; at twice the capacity one had 420 outcomes/s, against 475 before |

The rows from 100 ms without any report on also extended the timeout by the fetches' lateness at the primary's last header. That made no clear difference at 160 ms, and was removed.
Not built: headers to both aggregators at all times, so that the standby could resend the gap. It costs two thirds more bytes into the aggregators.

# b3ce0ac against 85212ec on one machine

Did the work for large clusters slow a small one down? The commits ran alternately. Only the last series had a quiet machine; in the others, counts and timeouts mean more than latencies.

## Failover under a light load

`BenchmarkFaultTable -rate 2000` found one regression: a paused indexer. A log that left it added its whole wait to the client's outcome delay, which doubled the timeout.
With 4,000 agents that each save every 2 s, the logs notice the pause one after another, so the timeout reached its limit of 1 s. 85212ec had the same feedback,
but only in the runs in which its client used that indexer. The table at 20,000 saves/s had not shown it.

| Longest outcome, ms | Indexer paused | Indexer killed |
| --- | --- | --- |
| 85212ec, when affected | 855 | 217 to 224 |
| c0a3b2b | 1,210 to 1,212 | 142 to 271 |
| a sample starts at the log's move (b3ce0ac) | 112 to 173 | 112 to 125 |
| and the indexer's silence counts toward each log's timeout | 112 to 115 | not run |

The last was not kept: it compares indexers sooner under overload too, where it was not measured, and the target of 250 ms holds without it.

Then all rows ran, three clusters at a time. Other work took the load average to 877 during the first run of b3ce0ac; after the other runs it was 53 to 459.

| Node | Fault | Longest outcome, ms: 85212ec | b3ce0ac |
| --- | --- | --- | --- |
| Log server | pause | 35; 43; 14 | 96; 22; 14 |
| | kill | 87; 60; 29 | 116; 81; 21 |
| Aggregator | pause | 87; 27; 63 | 2,580; 22; 16 |
| | kill | 61; 30; 16 | 124; 14; 15 |
| Indexer, with its resolver | pause | 42; 920; 33 | 241; 114; 112 |
| | kill | 62; 234; 231 | 142; 117; 112 |
| Sequencer leader | pause | 156; 159; 146 | 2,761; 152; 148 |
| | kill | 59; 36; 36 | 209; 37; 33 |
| Sequencer follower | pause | 44; 43; 29 | 81; 27; 33 |
| | kill | 54; 39; 30 | 54; 75; 30 |
| Gateway, with HTTP agents | pause | 462; 295; 284 | 4,537; 288; 226 |
| | kill | 209; 63; 42 | 3,833; 53; 44 |

A paused gateway took 298, 307 and 783 ms in an earlier series at c0a3b2b, against 289 to 318, and a killed one 50, 172 and 322, against 53 to 164.
The slow runs were also the slowest before the fault. On a second machine, whose host withheld 3 to 12 cores, the first run of each commit timed out.
In the other two, only the paused indexer differed clearly: 1,215 and 1,475 ms at c0a3b2b, against 1,027 and 1,065.

## A resolver's bytes

```sh
cutlog dev --data-dir DIRECTORY --indexers N --resolvers 3 &
cutlog bench --profile campaign --agents 400 --clients 16 --files 30000 --builds 0 --build-files 1000 --followers 0 \
  --rate 5000 --burst-rate 0 --duration 6s --drain-timeout 8s --verify=false
```

A figure is the busiest resolver's bytes in and out, from `ss -tinp` after the preload and after the run, divided by the outcomes. About half of the saves conflict in so small a tree.

| Commit | 16 indexers | 128 indexers | Ratio | Saves without an outcome |
| --- | --- | --- | --- | --- |
| 85212ec | 1,865 | 7,331 | 3.9 | none |
| | 1,712 | 7,081 | 4.1 | none |
| | 1,698 | timed out | | 41% |
| b3ce0ac | 715 | 796 | 1.1 | none |
| | 550 | 933 | 1.7 | 27%; 66% |
| | 521 | timed out | | 64% |

No run with 128 indexers held the rate: the best had 4,050 outcomes/s, and 2,500 at 85212ec.

## Saves, edits and builds

[earlier-figures/one-machine.md](earlier-figures/one-machine.md) has the flags. Runs are sorted by the cores that the host stole, in parentheses. All verified. Three series timed out before their build.

| Measure | 85212ec | b3ce0ac |
| --- | --- | --- |
| p99 at 20,000/s, ms | 16 (0), 38 (1.5), 110 (2.0), 42 (3.2), 174 (7.9), 320 (11) | 10.5 (0), 21 (1.8), 39 (3.2), 86 (5.5), 244 (7.5), 311 (9.7) |
| p99 in the burst, ms | 24 (0.2), 76 (0.4), 148 (2.9), 1,360 (5.0), 1,933 (10), 3,473 (11) | 114 (1.9), 137 (3.4), 336 (4.8), 877 (6.7), 3,211 (10), 4,588 (12) |
| Edits applied a second | 29,400 (0), 29,100 (0.3), 19,000 (6.1), 15,400 (8.3), 9,200 (15), 7,400 (16) | 26,400 (4.5), 23,700 (6.4), 23,700 (7.3), 18,700 (8.6), 9,500 (15), 7,100 (17) |
| Their p99, s | 0.05, 0.08, 4.8, 7.6, 18, 24 | 0.52, 1.8, 2.8, 5.5, 18, 26 |
| Servers' µs for each | 350, 374, 354, 385, 474, 519 | 300, 292, 276, 326, 424, 489 |
| Median build, s | 0.60 (0), 0.71 (0.1), 0.78 (0.2), 0.75 (3.3), 0.91 (5.7) | 0.60 (0.8), 0.76 (1.4), 0.75 (2.3), 0.69 (3.2) |
| Agents' p99 beside it, ms | 15, 15, 16, 24, 30 | 15, 21, 20, 25 |

These suggested that an edit had become a fifth cheaper, which a quiet host did not confirm. In that last series, at most 0.25 cores were stolen.
The first run of each commit reached the series' timeout after it had printed its verified results.

| Measure | b3ce0ac | 85212ec |
| --- | --- | --- |
| p99 at 20,000 saves/s, ms | 8.3, 8.6, 8.2 | 18.4, 9.5, 9.1 |
| Servers' CPU for a save, µs | 321, 320, 330 | 424, 287, 286 |
| p99 in a burst of 60,000, ms | 52.7, 21.2, 20.5 | 73.7, 17.7, 21.0 |
| Edits applied a second, of 30,000 offered for 10 s | 29,200; 29,400; 29,500 | 29,100; 29,400; 29,400 |
| Their p99, ms | 120, 52, 54 | 154, 50, 50 |
| Servers' CPU for an edit, µs | 373, 374, 370 | 366, 358, 361 |

A save without a read costs the servers about 13% more CPU than in the two better runs of 85212ec. That was not profiled.

## Failover after the merged timeouts, in d47d5f4

Commit db93ff6 preceded d47d5f4, which was never released, and is not in the history. Its [merged timeouts](late-is-not-dead.md#fewer-timeouts) are **not in the product.**

The same benchmark ran for both commits side by side, three times. The worst run of db93ff6 is at most 6 ms slower than that of 85212ec, for every fault.

| Node | Fault | Longest outcome, ms: 85212ec | db93ff6 |
| --- | --- | --- | --- |
| Log server | pause | 14; 11; 22 | 12; 14; 17 |
| | kill | 14; 15; 16 | 13; 12; 17 |
| Aggregator | pause | 10; 10; 17 | 12; 9; 16 |
| | kill | 13; 9; 10 | 19; 13; 13 |
| Indexer, with its resolver | pause | 862; 13; 851 | 112; 112; 112 |
| | kill | 110; 12; 123 | 112; 110; 90 |
| Sequencer leader | pause | 137; 143; 154 | 142; 139; 150 |
| | kill | 26; 29; 22 | 30; 22; 28 |
| Sequencer follower | pause | 13; 13; 10 | 12; 17; 12 |
| | kill | 9; 67; 21 | 30; 65; 21 |
| Gateway, with HTTP agents | pause | 270; 304; 267 | 258; 280; 273 |
| | kill | 23; 50; 41 | 24; 30; 41 |

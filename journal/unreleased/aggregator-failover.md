# Additions to [aggregator-failover.md](../aggregator-failover.md)

**Not in the product.** Commit d47d5f4 has the code that this entry describes; the other commits that it names may not be in the history.

## A paused primary, with busy resolvers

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

# Diffs and searches on a busy indexer

## Problem

[The fleet](fleet.md#after-the-loss-of-an-indexer-on-100-servers) had diffs of 56 s, and 4% of its searches finished. That entry has three causes. Reading the code added two:

- A load of the index took turns of 3 ms beside two pages of 20 ms, so it had 7% of the searches' budget. Meanwhile the pages read files whose filters they could not keep.
- With 20 groups, whole ranges of 32 slots gave one member 32 of its group's 51, and often another none.

## Changes

- Beside a backlog of point reads, bulk calls get a quarter of one processor, by their running time. The old rule, one start in 32, charged a short diff like a full page. It remains as a lower bound.
- A search is charged its thread's processor time, and less if it did not wait. Beside a backlog of point reads it is charged its waits too, as before.
- A load's turn lasts 100 ms.
- A group's members divide its slots equally. A cursor asks its member first, whichever is nearer or was late, and continues where its last page came from.
  The index of another member's slots is discarded after an idle minute.
- Searches always ask for progress reports. A Go client without a stream timeout did not, and so hedged each page that waited for a second.

## What failed

- **Charging only processor time** doubled the median save on saturated indexers: 47 to 68 ms in four runs, against 24 and 27. Each had 0.4 cores, and the budget was a quarter of a core.
  The first measurements had spare processors and did not show it. The rule for a backlog repaired it, in one step with the next item.
- **The first share of bulk calls** ran one at a time, and each first yielded to the scheduler for about 6 ms. By itself it gained nothing: diffs had a p99 of 8.8 and 14.5 s, against 7.9 and 16.3.
- **Progress reports** raised the packets from 26,000 to 35,000 a second, because each waiting page had its own timer. With one timer for the queue, they are 26,000 again. Gateways and proxies had always asked for them.
- Smaller ranges would balance a large cluster too, but a small one would read each block of a partition twice as often. That was not built.

## Measurements

One group of three indexers had 500,000 new files of 1 KiB, as many as a group on 100 servers. There were 2,000 Go agents, 20 searches a second in modules of 2,500 files, and 10 diffs.
One indexer was killed after 9 s. The machine's load average was 30 to 80, and it decided more than most changes. Old and new alternated, and these runs verified.

| Four cores, 1,000 saves/s, before the repairs above | Before | After |
| --- | --- | --- |
| search: median, ms | 4,981, 80, 28 | 28, 26, 22 |
| search: p99, ms | 7,143, 877, 680 | 446, 242, 211 |
| diff: p99, ms | 156, 89, 73 | 55, 54, 53 |
| save: p99, ms | 54, 35, 33 | 30, 32, 31 |
| both survivors' index, MB | 302, 228, 231 | 186, 189, 187 |

One run of the final code, with the cores 90% busy instead of 61 to 75%, had a search p99 of 2.8 s, a save p99 of 240 ms and 259 MB.

In the second setup all three indexers shared **one core**, with 800 saves, 1,500 further reads and 400 listings a second. That is at their limit. About 400 searches began in 20 s, and had 15 s more.

| Saturated | Before, four runs | Final code, two runs around the last of those |
| --- | --- | --- |
| searches that finished | 185, 296, 188, 95 | 400, 399 |
| search: median, s | 24, 20, 23, 24 | 21, 17 |
| diff: p99, s | 6.3, 1.0, 1.7, 11.0 | 1.0, 1.1 |
| save: median, ms | 49, 23, 36, 114 | 30, 34 |
| save: p99, ms | 688, 248, 406, 901 | 168, 942 |

The changes were not measured one by one, except as above. The full size was not run.

## What remains

- A cold file costs a search about 20 µs, so 10 million cost 200 s of processor time. Within the budget that is 14 s for each of 60 indexers, and up to twice that beside a dead one.
  The first searches of a new tree wait for it. While point reads have a backlog, they wait far longer, so that saves do not.
- Under overload a page can still be hedged, and the second member then loads those slots: one survivor had 143 MB, where its share needs about 95.

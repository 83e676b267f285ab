# The slot function, by load balance

A slot is the hash of the whole path, modulo 1,024.

## The first choice: the directory

The three candidates were computed on the campaign's 2 million paths and 400,000 of its targets; no cluster ran with the other two. Slots go to the groups in turn.
The ranges are the best case, 128 with equal file counts, which needs the tree in advance or splitting later. A figure is the busiest group's load over the mean.

| Slots by | Groups | Files | Edits | Edited bytes | One build: median, worst |
| --- | --- | --- | --- | --- | --- |
| **directory hash** | 4 | 1.12 | 1.12 | 1.12 | 1.05, 4 |
| | 16 | 1.33 | 1.34 | 1.34 | 1.20, 16 |
| whole-path hash | 4 | 1.00 | 1.01 | 1.02 | 1.01, 1.02 |
| | 16 | 1.01 | 1.02 | 1.06 | 1.03, 1.06 |
| path ranges | 4 | 1.00 | 1.03 | 1.03 | 1.25, 1.25 |
| | 16 | 1.00 | 1.05 | 1.08 | 5, 5 |

Ranges put every build on three or four groups. The directory hash suffers from the three directories of 50,000 files, each of which lies in one slot:
with 16 groups the busiest has a third more edits than the mean. The whole-path hash balances best, but listing one directory would take a request to each group and a seek in all 128 slots.
The directory hash was kept for that reason. That was a wrong guess about scale: the campaign needs 50 to 64 groups, and the busiest sets every agent's pace.

## Up to 64 groups

Computed on the same tree and the 1.2 million targets of 600,000 tasks. Each group has a range of slots. With bits of the name, a directory's slots are evenly spaced.

| Slots by | Slots | Edits: 16, 32, 50, 64 groups | Edited bytes, 64 | A build, 64: median, worst | Groups that list one directory |
| --- | --- | --- | --- | --- | --- |
| directory | 128 | 1.35, 1.78, 2.44, 2.65 | 2.64 | 1.57, 64 | 1 |
| directory | 1,024 | 1.38, 1.77, 2.19, 2.59 | 2.62 | 1.58, 64 | 1 |
| directory and 2 bits | 1,024 | 1.05, 1.16, 1.28, 1.40 | 1.44 | 1.26, 16 | 4 |
| directory and 4 bits | 1,024 | 1.01, 1.10, 1.12, 1.14 | 1.22 | 1.11, 4.2 | 16 |
| whole path | 128 | 1.02, 1.03, 1.23, 1.06 | 1.19 | 1.08, 1.12 | all |
| whole path | 256 | 1.02, 1.03, 1.18, 1.04 | 1.25 | 1.08, 1.12 | all |
| **whole path** | **1,024** | 1.03, 1.04, 1.10, 1.07 | 1.16 | 1.09, 1.13 | all |

Four bits balance the edits, but leave the build of a wide directory on a quarter of the groups. The price of whole paths is that any listing needs every group.
With 250 groups the busiest has 1.28 times the mean edits; with 256 slots it would have 2.05.
Receipts are less even, because 4,000 agents are few keys: the busiest group has 1.12, 1.26, 1.20 and 1.33 times the mean number of agents. A receipt is one small row, without content.

## Partitions

With tables for each slot, a single group would have eight times the files and flushes, and each page of a scan would open thousands of cursors.
So slots with the same head share tables, in about 16 partitions for each indexer. These alternatives were rejected by reasoning:

- **Several slots' tables in one file, and cursors that outlive a page.** A build would still read one content block for each file.
- **One partition, or fixed ranges of slots.** A new group takes a few slots from every other, and would copy most of the cluster's data for them.

A copy now carries a set of slots, since each slot alone would send its whole partition again. Partitions never merge, so a cluster that shrinks keeps more of them, at most one for each slot.

One group of two indexers, `GOMAXPROCS=2`, 60,000 files, and 15 s of the campaign at 500 saves/s. Three verified runs of each version, side by side on a busy 32-core machine.

| | 128 slots by directory | 1,024 by path |
| --- | --- | --- |
| first start; restart, ms | 155, 321, 184; 659, 354, 291 | 153, 278, 178; 444, 317, 241 |
| files of an indexer | 355, 355, 355 | 58, 59, 57 |
| its memory at the end, MB | 739, 430, 495 | 367, 372, 406 |
| indexers' CPU for each save, µs | 1,922, 1,976, 1,926 | 1,864, 1,963, 1,906 |
| build of 10,000 files, p50, ms | 348, 295, 315 | 287, 242, 250 |
| listing of the tree over HTTP, median of 5, ms | 611, 151, 156 | 446, 158, 167 |
| listing of a directory of subdirectories, ms | 9.7, 4.9, 4.6 | 8.7, 5.7, 6.1 |

In a profile of the new version, system calls take 26% of an indexer, the scheduler 12%, the store's point reads and builds 7% each, rows 6% and pulls 3%.
The only step of a feed message that still visits each slot, advancing its watermark, is 2%.

## Pages

One page of all groups together has 8 MiB. At 1 MiB for each of 64 groups, one scan would reserve 193 of a gateway's 256 MiB; now it reserves 25.
A page ends after 3 ms instead of 10, since two can occupy both cores of an indexer. The effect on point reads was not measured by itself.

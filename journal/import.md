# Import and export

## Resuming

A progress file would have to agree with the log after every crash. The store already knows what it holds, so a rerun opens the import's agents (which fences the old run), waits for their last outcomes, and skips files with equal hashes. The price is that it reads the source again.

## Memory

The first version peaked at 628 MB for 458 MB of content and 826 MB for 1,374 MB, although at most 8 MiB was in flight. A GC trace showed the live heap rising to 370 MB and staying there: the client kept every saved file as a delta base, even with its cache disabled.
Without that, the peaks are 189 and 202 MB, and the larger import went from 7.4 to 5.6 s (one run each). The smaller then took 2.1 s.

## Other agents' latency

I expected small changes (256 files or 1 MiB, one in flight for each of 8 jobs; other sizes were not tried) to be enough. They were not. Backoff on `overloaded` does not help either, because latency rises long before saves are refused.
Save-to-outcome p99 of 2,000 saves/s beside an import of 300,000 empty files, on a loaded machine:

| Design | Alone, ms | During the import, ms | Import, s |
| --- | --- | --- | --- |
| 8 jobs | 11.8, 13.2, 7.5 | 34.3, 22.5, 23.6 | 3.3, 2.4, 2.6 |
| 8 jobs, paced | 19.2, 13.8, 12.4 | 13.4, 13.6, 23.0 | 7.7, 6.8, 8.3 |

Fewer jobs by default would slow the usual case, an import into an idle cluster. Positions are dense, so the import can see from its own receipts that others are saving. While they are, each job rests for seven times its last save's latency.
The machine's load was higher during the paced runs. The median rose by 31 to 70% without pacing, and by 5 to 35% with it.
One change at a time, and smaller changes, gained nothing clear; [isolation.md](isolation.md#an-import) has those runs.

## Verifying an export

Hashing the whole git tree would make every export cost as much as the first. The tree digest is a sum over files, so the export adds and subtracts the terms of what `git diff-tree` reports, starting from the imported commit. The check shares nothing with the differences that built the commit.
An export of 100 changed files takes 157 to 290 ms in a tree of 50,000. The starting point is valid only if the store held exactly the commit, so an import into a store with other files gets the tag suffix `-mixed`, and its exports are verified from the empty tree.

# Budgets in bytes

## Problem

A node trimmed while less than half of its disk was free. On a shared disk that is a fact about other programs, so the same test trimmed on one machine and not on another.

## The default

| Option | Result |
| --- | --- |
| A fixed size for each role | Too large for a laptop, or a waste of a 4 TB volume. |
| A share of the space that is free at the start | It changes with each restart, and still depends on other programs. |
| The disk divided by the machine's nodes, as a hard limit | A cluster without an archive would stop at a ninth of the disk that the release filled. An outage of the archive would refuse saves beside free space. |
| **That share, only as the threshold of trimming** | It depends on the disk's size and the view. Only `--disk-limit` refuses writes. |

The disk's own free space still bounds the budget's, because another program can fill it. For the nine storing nodes of a `dev` with one resolver, that matters below 6% free, instead of 50%.
A share is at least 1 GiB, or 200 nodes on a small disk would reach the reserve before their threshold.

The file system wrapper counts writes and removals, so that a loop of deletions sees each one. A walk of the directory corrects the count, for at most 1% of the time.

## Early checkpoints

A log server that takes 70 MB/s needs 2.8 GB for 20 s between checkpoints, and refused saves on anything smaller although the archive was idle.
An attempt could start whenever a disk is short, but a disk that other data keeps full would then cause one each second for ever.
It starts when a node's free space has fallen by a quarter since the last.

## Unreadable log files

A read error hides which records a file holds, so the file was never deleted, and `gc` waited for ever.

| Option | Result |
| --- | --- |
| Delete it once the replica has copied all that it lacks | The index can also have records of an earlier release's file that a later scan cannot read. Those count as held. |
| Wait for two more checkpoints | A server that was down, or asks a follower, can get two that are both older than the file. |
| **Wait until the floors cover each segment that does not name this boot** | The leader confirms that list at each start, and a restart closes those segments within seconds. |

A file of the running boot that an index rebuild cannot read still waits for the next start. A file that could not be deleted also stopped the deletion of all later ones; it no longer does.

## Floors after a restore from copies

A log server's copy can be later than the sequencers', and its floors then cover records that the restored archive lacks. The restore deletes them.
The survey then also sees the records below them, so the simulator's expected head no longer depends on floors.

## Measurements

All are from `scripts/bench_archive.py` on 4 cores of a shared machine, with a directory as the archive. Each is one run, and every history verified.

| Disks of 64 MiB, 70 s for each load | Fullest log server | Indexer | Resolver | Failed saves |
| --- | --- | --- | --- | --- |
| 500 campaign saves/s, alone, for 100 s | 67% | 64% | 42% | 0 |
| the same, then 2,500 changes/s of 8 small files | 75% | 83% | 74% | 0, then 10% |
| with earlier flushes of the indexer | 75% | 60% | 75% | 0, then 12% |

The reserve starts at 75%. The log servers took 4 MB/s, so the 16 MiB above their threshold lasted 4 s: less than a sample, a checkpoint, a poll of the floors and a trim.
They refused saves as `overloaded`, and resumed. The indexer kept 30 s of rows in memory and flushed them at once, past its reserve; it now flushes by its budget.
The resolver evicts only up to its snapshot, which came every 15 s at most; it now writes one when it is short of space.
With that, on disks of 96 MiB for 50 s each, the resolvers stayed at 50% and the indexers at 56%. The log servers still reached their reserve, and refused 7% of the small changes.

In 8 minutes beside other load, with 13% of the small changes refused, the log servers wrote 26 times their size, the indexers 4.3, the resolvers 8.3 and the sequencers 5.5.
They deleted at least 11.5, 3.3, 1.7 and 0.2 times that; the rest was overwritten, or missed by the sampling.

| 250 saves/s, 25,000 files, 30 s | Save p99 | Head read p99 |
| --- | --- | --- |
| no archive | 64 ms | 8 ms |
| checkpoints | 137 ms | 8 ms |
| `gc`, repeated | 78 ms | 14 ms |
| `backup --verify`, repeated | 84 ms | 71 ms |

The machine's load average was above 70 on 32 cores, so these cannot show a ratio of 1.2: the `gc` run has checkpoints too, and was faster.

With the archive down for 300 s, at 100 saves/s, no save and no read failed. Tests ran on the same cores, so that run says nothing about latency.

The archive grew by 5.7 KB for each save, without a snapshot of content. A record alone has 3.7 KB, losers included, so the goal of 4 KB with snapshots needs smaller records, or no content for losers.
On a tree of 2,000 files, with its snapshots, it was 6.2 KB.
The first attempt gave 16.7 KB, because it counted the snapshot of the preloaded tree, which is written in the background after `backup` has returned.

One run on 32 quiet cores, at 1,600 saves/s on 160,000 files, for 22 s each:

| | Save p99 | Head read p99 |
| --- | --- | --- |
| no archive | 56 ms | 10 ms |
| checkpoints | 61 ms | 13 ms |
| `gc`, repeated | 50 ms | 7 ms |
| `backup --verify`, repeated | 96 ms | 83 ms |
| the archive down for 25 s | 38 ms | 6 ms |

The baseline's own spread is wider than the goal of 1.2 times. `backup --verify` reads without the scrub's pacing. That run counted 20 KB of archive for each save; the cause was not examined.

On disks of 256 MiB and the same machine, 90 s at 1,600 saves/s and 90 s at 8,000 small changes/s had no failed save. The fullest disk reached 61%, but none turned over five times: the log servers wrote 3.9 times their size.
The archive took 9.7 KB for each save on that tree of 2,000 files.

## The resulting rules

| Setting | Budget | At its end |
| --- | --- | --- |
| none | the disk's size, divided by the number of log servers, sequencers, resolvers and indexers on the machine; at least 1 GiB | The node continues until the disk is nearly full. |
| `dev` or `serve --disk-limit SIZE` | SIZE for each node, at least 64 MiB. Use it if each node has a volume of its own, or the disk has other users. | The node acts as on a full disk. Responses that wait for slow clients may take another quarter. |

A node also trims when the whole disk has less free space than half of its budget. While checkpoints fail, saves continue until a disk has only its reserve left,
which is 5%, from 16 to 256 MiB. They then get `overloaded`, and resume by themselves after the next checkpoint.
`cutlog status` shows the archive's lag, and in `FULL IN` the time until each disk is full, unless trimming keeps up.

Mount a volume at the data directory or at a node's directory, not inside one: a node renames a store that it must replace.

`scripts/bench_archive.py BINARY` repeats the measurements above.

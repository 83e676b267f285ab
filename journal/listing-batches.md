# Batches of listings

## Problem

Every listing asks every group. [The fleet on 100 servers](where-the-time-goes.md#the-fleet-on-the-same-cluster) made 69,000 such calls a second, against 40,000 for the reads of its saves.
A call costs an indexer three packets and about 75 µs in the process, besides about 60 µs in the store.

## Options, by calculation for 20 groups

| Option | Calls for a listing | Why not |
| --- | --- | --- |
| Ask only the groups that have an entry | 11.6 | The fleet's directories have 4 to 125 files, so most have entries in many groups. |
| Cache listings | about 20 | There are hundreds of thousands of directories, and each listing has a new position. |
| One indexer batches for all callers | as below, plus one | Each of 60 would see 67 listings a second, and a proxy sees 110. |
| [Whole entries in the directory's slot](scans.md#the-listings-target-of-300-µs-is-not-met) | 1 | It needs a new stored format, and a second row for each save. |
| **One call to each group for a process's concurrent listings** | about 2 | |

Diffs are not batched. A proxy has 5.5 a second, so a batch would have one.

## When a batch starts

A fixed delay of 100 ms would limit a program that walks a tree to ten directories a second. So there are two rules.

- A batch starts once it has as many listings as were pending at one time since the last batch started. One caller never waits, and eight that each wait for their last listing soon move together.
  Independent arrivals overlap, which raises that count until the delay decides.
- The delay is the latency of recent batches times half the group count, at most ten times and 100 ms. With one group there are no batches.

**The cost:** a walker that shares a process with many other listings waits for their batches, and takes up to 11 times as long for each directory with 20 groups.

A batch only ever supplies first pages. After a redirect, an error, an outage, a position that needs the archive or [that the indexer lacks](bugs/old-listing-waited-for-its-batch.md), or 64 KiB of pages, the listing sends its own request as before.
So one listing cannot fail another, and errors keep their causes.

A model of these rules, with 110 arrivals a second:

| Latency of a batch, ms | Listings in a batch: factor 5 | factor 10 | Median and p99 at 10, ms |
| --- | --- | --- | --- |
| 3, as on loopback | 1.9 | 3.0 | 12, 47 |
| 8, as a receipt on 100 servers | 4.7 | 8.1 | 40, 108 |
| 18, as a listing there | 9.8 | 10.5 | 64, 134 |

## Measurements

40 indexers in 20 groups shared three cores of a very busy machine. One gateway served 110 listings and 10 saves a second on 200,000 files. Old and new alternated, and every run verified.
The kernel had no `netem`, so batches were as small as loopback makes them. Without listings, two runs had 5,600 and 5,800 packets a second, 0.04 cores at the gateway, and 0.44 and 0.64 at the indexers.

| | Before | After |
| --- | --- | --- |
| calls at the indexers, a second | 1,803, 1,777, 1,764 | 607, 414, 413 |
| packets, a second | 9,869, 10,089, 9,831 | 7,582, 7,153, 6,802 |
| indexers' cores | 0.95, 0.91, 0.96 | 0.77, 0.77, 0.77 |
| gateway's cores | 0.24, 0.22, 0.23 | 0.15, 0.16, 0.14 |
| median listing, ms | 7, 6, 7 | 15, 28, 27 |

The factor 5 had given 1,054, 724 and 843 calls. With 100 saves a second, diffs, searches and a killed indexer, one run had 244. The full size was not run.

The store's 60 µs for each group remain: about 8% of a core on each of 60 indexers. Its profile has no hot spot, only cache misses in the filters and blocks of 16 partitions.

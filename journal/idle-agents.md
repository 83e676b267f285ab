# Idle agents

All figures are from 3 cores of a shared 32-core virtual machine (load average 40 to 65), which ran all 13 nodes and the load:
`go run ./scripts/bench-agent-names`. Memory repeats well there. Latency does not.

## Problem

An independent tester (a model) found that a name cost each sequencer 470 bytes and each resolver 250, for ever. The target is a million new names a night,
and an epoch or a next sequence must never expire. With 2 changes for each name:

| | Before: 100,000 names | 600,000 | After: 100,000 | 600,000 |
| --- | --- | --- | --- | --- |
| Sequencer, live heap, MiB | 75 | 321 | 29 | 32 |
| Sequencer, resident, MiB | 231 | 910 | 130 | 149 |
| Resolver, live heap, MiB | 75 | 319 | 81 | 221 |
| Checkpoint of one change, KiB | 2,544 | 15,239 | 118 | 119 |
| The same, ms | 202 | 713 | 204 | 202 |
| Resolver's snapshot, MiB | | 13.5 | | 3.4, and 29 bytes for each name in pages |
| Sequencer's store, MiB | 14 | 57 | 15 | 77 |
| Sequencer is ready after a restart, and after the loss of its disk, s | | 1.4, 2.1 | | 0.4, 2.1 |
| Save to outcome, p99, ms | 15 | 16 | 18 | 20 |

The resolver's feed and recent outcomes fill up at about a million changes, whatever the names, so this load cannot show that it levels off. Longer ones do:

| Live heap (resident), MiB | 70,000 names, 1.05 million changes | 420,000 names, 6.3 million |
| --- | --- | --- |
| Sequencer | 30 (134) | 31 (144) |
| Resolver | 218 (638) | 219 (615) |
| Log server | 24 (99) | 24 (141) |
| Gateway, aggregator | 2 (48) | 2 (48) |
| Indexer | 10 (249) | 148 (806) |

Profiles of the indexer show its cache of archived tables, which stops at 128 MiB, and the buffers of uploads. Those of a log server show its memtable, a cache of fixed size,
and the table of its current file. Neither has anything for each name. The p99 was 88 and 69 ms in that run, and 25 and 125 ms in one that did not wait for the backlog of uploads.
The restore of those 420,000 names took 16 s, with the copy of 1.4 GB.

## Sequencers

The rows were in Pebble already, by log ID, and a start loaded them all.

| Option | Verdict |
| --- | --- |
| A cache in front of rows by name; Apply reads the disk on a miss | The least code. But every voter would read under its mutex for each new name, and all at the same entry, so a cold disk would stall the cuts. |
| A command that loads a log, before the acquisition | One more commit for each open, and a name that does not exist has nothing to load. |
| The leader reads in the background, and its command carries the row | Chosen. The row is only a hint, which is valid while the count of evictions is unchanged. Otherwise Apply reads the disk, so it is correct without the hint. |

Eviction is a command, because the order of the idle logs differs between voters after a restart. A released directory needs no migration: its logs are all resident, and are evicted like any others.
A restore from copies raises every epoch. It now counts itself instead, and an evicted log catches up when it is read.

For checkpoints, a journal of evictions would have needed merges that read the archive, and one lost object would then have stopped them. So an evicted row's key is the number of its eviction:
"everything since the last checkpoint" is a range, and a merge or a rebuild reads that range again. The resident rows directly follow these keys, because two scans would miss a log that moves between them.

**A wrong guess.** With eviction working, the heap still grew from 75 to 263 MiB. The queue of rows that lack a cut kept each log for 16,384 cuts or a million positions. A log now leaves it when its row is written.

## Resolvers

There were three copies of each log, in the rule, the ordering and the recent outcomes, and each snapshot had them all.

| Option | Verdict |
| --- | --- |
| A Pebble database | It needs a memtable and a cache, and must be kept at the snapshot's position through crashes, since a replay needs each log's earlier state. |
| The idle logs inside the snapshot | Each snapshot would rewrite every name. |
| Append-only pages by log ID, which the snapshot names | Chosen. IDs are dense, so the index takes 16 bytes for 64 logs, a new agent needs no read, and agents that began together share pages. |

A map with a mutex replaced the slice of logs. `BenchmarkPipeline`, alternately, took 7,156, 7,401 and 7,332 ns of CPU for a change before, and 7,943, 7,618 and 7,363 after. A read of an idle log from the page cache takes 11 µs.

Pages have no index by name. Subscriptions know their log ID, and send it. A lookup by name alone, for an agent that is not in memory, now asks the agent's slot.

## What still grows with names

| What | For each name |
| --- | --- |
| A sequencer's store, and so a Raft snapshot and a restore | about 110 bytes |
| A resolver's pages, and so the archived snapshot and the start of an emptied resolver | its name and 8 bytes |
| An indexer's snapshots of rows, locally and in the archive | its last receipt |
| The root of the catalog | one entry for 87,000 to 262,000 evictions |

Both kinds of snapshot are uploaded only after at least as many bytes of history, so they are no cost of each checkpoint.
A live file stores 29 bits of its writer's log ID, which a million names a night would exhaust in 18 months, with wrong versions as the result. The leader now refuses a name beyond 500 million.

## On 32 quiet cores

One run of `scripts/bench-agent-names`, which stopped at its time limit, before the goal's 30 million changes.

| | 5.0 million changes, 167,000 names | 19.1 million, 637,000 names | Ratio |
| --- | --- | --- | --- |
| Save-to-outcome p99 | 11.6 ms | 11.6 ms | 1.00 |
| Resident: sequencer | 179 MiB | 188 MiB | 1.05 |
| resolver | 660 MiB | 698 MiB | 1.06 |
| indexer, with a live heap of 150 MiB | 1,531 MiB | 1,795 MiB | 1.17 |
| log server | 170 MiB | 163 MiB | 0.96 |
| A sequencer's store | 92 MiB | 307 MiB | 3.4 |

An emptied sequencer was ready after 2.8 s, and an emptied resolver after 0.4 s. The store grew by 480 bytes for each name, not 110; the difference was not examined.

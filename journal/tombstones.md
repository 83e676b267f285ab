# Tombstones for accepted losses

## Problem

A checkpoint holds the bytes of every put, losers included. One record that no log server had failed its job for ever, so nothing was trimmed and the disks filled.
`TestAcceptedLossIsArchivedAsATombstone` damages two records on all three replicas; before this change it waited without end, and no command helped.

A tombstone is final: after the checkpoint, the log servers may delete a copy that has returned. So the question is what counts as consent.

## Options

| Option | Result |
| --- | --- |
| Write one when every server of the shard responds without the record | Three servers that start on unmounted volumes would give up everything since the last checkpoint. A server that rebuilds its index also responded "unknown". |
| A consent for the shard, for ever or through a segment | It also covers a later, different loss. Segments stay open for hours. |
| A consent for each record | Exact, but a lost disk has millions, and nothing lists them until a job has tried each. |
| The leader keeps the consent in memory | No format changes, but an election between a forced removal and the next checkpoint forgets it. |
| **The view has the shard, the last position, and each server's boot** | One entry for each shard. A restart ends it, which costs one more command and never data. |

Log servers now tell *missing* from *unknown*, and name their boot. A job that fails on a record bisects its batch, so the read path has no new result for single items.

An indexer's cache may be the last copy. Asking the other members for each put would have waited for a timeout on each one that they lack too.
The leader instead withholds the consent until the job has failed on every running member. If two members each have a part, the part of one is still given up.

## Wrong guesses

- A delta of the first releases names its base by locators. The fetch returned it as it was when that base had no copy, so the job archived an undecodable version without any consent. That now fails the job too.
- After a collection, a delta on a tombstone lost its base and read as `undecodable_content`. It now becomes a tombstone first.
- The first test read the delta successfully: clients of one process share a cache, and it had the base. That answer was right.

The simulator's slot job runs the production fetch, and fails a run at a tombstone for anything else than an accepted loss. Seven mutants break the rule.

## Verdicts on undecodable files

A read repeats a verdict from the stored bytes, so only the status of a restored cluster differed: it was clean until someone read the file.
The sequencers' copy could go into their archived state, but a restored leader would have to load it before its first checkpoint replaced it.
Each slot job now merges its slots' archived list with its own, and writes that, so there is no such race.

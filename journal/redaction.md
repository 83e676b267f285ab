# Redaction, and expiry by age

## Problem

A leaked secret could be removed only with `gc`, which also removes all earlier history, and nothing expired unless an operator ran it.

## Where a redaction is recorded

| Option | Verdict |
| --- | --- |
| Only tombstones in the archive | No. Until the archive is rewritten, and on any node that was down, the content would still be served. |
| A list of versions | No. A contended file has any number of losers. |
| **A path and a range, in the view** | Every indexer and gateway refuses the versions from the commit on. A collection drops the entry once no retained tree or change has them. |

The client checks that the range lacks the current version. That needs no lock, because a replaced version never becomes current again.
A delta's base is always a version of the same path. Only the old encoding with locators could name another, and the archive has whole copies of those.
So a rename is a copy, which the plan can only report: it scans the path's changes and the current tree. A scan of the whole history would take hours.

## The archive

**A wrong guess:** only the tables with the path's slot need a rewrite. The layers of one upload share an object, which stays while any of them is named, and
a file keeps the slots that its entry has lost. The catalog cannot say which object once held a slot. So every layer in the range is rewritten, and the client narrows the range to the versions.
The mutant "shared packs kept" shows the difference.

| Trap | Rule |
| --- | --- |
| A reader prefers a snapshot, so a tombstone there would cut off a loser that is still a delta in a layer. | Layers first, newest first; then snapshots. |
| A collection marks its tables with its generation, and a redaction is a generation too. | The mark is the last generation that expired something. A redaction then repeats none of a collection's work. |
| A loser arrives after its base is gone. | It reads as redacted. Nothing can decode it, and it would probably have the secret. |
| A restarted indexer has the content and an old view. | Its reads wait for a sequencer, for at most 3 s. Waiting for ever would stop reads in an outage of the sequencers. |
| An unpurged chain would send the redacted base to the reader of a later version. | Once the archive has the whole copies, such a chain is read from there. |

## Age

| Option | Verdict |
| --- | --- |
| The time in a change's header | No. It is the writer's clock. |
| The leader's wall clock at each checkpoint | No. One jump forward would delete the history. |
| **The sum of the leaders' monotonic time, in Raft** | A lost command or an outage only delays the expiry. A cluster that is stopped does not age. |

The clock runs before a retention is set, since the first one needs the earlier ages. Samples thin out to a sixteenth of their age: 30 days take under 400.
A collection rewrites the oldest tree and purges every log server, so the leader starts one only when a position is a quarter of the retention, or an hour, overdue.

## Times

`cutlog dev` and `bench` on 4 cores of a busy machine; 50,000 files of 8 KiB, 1,000 edits/s for 20 s, one run each:

| Beside the load | Its duration | Save-to-outcome p99 |
| --- | --- | --- |
| nothing, directly after the preload | | 178 ms |
| `redact` of two versions, 15,000 positions apart | 4.2 s; the plan 0.1 s | 32 ms |
| `gc --now` before the head | 32 s, half of it the indexers' purge | 38 ms |
| nothing | | 37 ms |

## Bugs that the review of `sequence_expired` found

Each reported a saved change as one that never appears, or the reverse: MCP's "nothing was saved", the receipt of `SaveWithRebase`, and in Python the wait for an outcome,
the save after an expired retry, and `retry_save`. The model test of collections had also stopped looking at the archive's tables when the catalog began to load them on demand.

## Nodes that rejoin

After a repair and a rejoin, every `gc` and `redact` said that the node "has left the cluster; erase its data directory". That was its former ID, but the directory belonged to a member again.
Such a node now counts only under its newest ID. Names are not reused, so an equal name means the same directory.

The test for that found a second error. A removed log server is in no shard, so its heartbeat claimed, as a spare's does, that it held nothing. If it started with its old disk, `redact` no longer named it.
It now reports what its store has purged.

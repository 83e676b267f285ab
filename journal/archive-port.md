# Porting the archive onto cluster version 4

## Problem

The archive ([checkpoints](checkpoints.md), [trimming](trimming.md), [collection](collection.md) and [restore](archive-restore.md)) was written on top of f23ab09, and ended in d47d5f4, which was never released. Release ce48c43 then added several hundred fixes, many of which
assume that no record, cut or file is ever deleted. A cherry-pick conflicted in 109 files, and the conflicts were the easy part: git merged several things cleanly and wrongly.

## Options

| Option | Verdict |
| --- | --- |
| Write the archive again on top of the release | No. Its design was measured, and has a simulator model with mutants. |
| Port all of d47d5f4, with its speed work | No. The speed work was never measured on the release, and would have changed clusters without an archive. |
| **Port only the archive, off by default, with hidden commands** | The release's tests then check that nothing else has changed. The archive has known defects that lose data, so it must not be on yet. |

For the same reason these remnants of other work were taken out again: the log server's delay of pulls after a pause and its merged timeouts, the removal of its location cache and header arena,
the retention of delta bases by path, and an admin's right to delete import records. Two changes do reach clusters without an archive. The log servers' reserve is at least 16 MiB,
which matters below 320 MiB of disk, and a writer that waits for a segment while every shard is full refuses further saves as `overloaded`.

## Numbers that both sides had taken

| Number | Release | Archive | Now |
| --- | --- | --- | --- |
| Cluster version | 4 | 3 | 5, and no older peer is accepted |
| Sequencer format | 3: term IDs | 3: checkpoints | 4. The line `1, 3` merged without a conflict, so an older binary would have opened a trimmed store. |
| View format | 4 | two fields appended to 3 | 5. The archive's layout could not have read a released view. |
| Raft commands 10 to 12 | begin a term, record a loss, restore | begin an attempt, commit, trim | the archive's are 15 to 17 |
| Calls, messages, row prefixes, index rows | | | no collision remained; a duplicate call or message ID panics at start |

## Rules of the release that took trimming for damage

| Rule | What would have happened | Now |
| --- | --- | --- |
| A log server checks every few seconds that its files exist. | An error and a search for damaged records, whenever a check overlapped a deletion or a rewrite. | The store marks a file before it deletes or replaces it. |
| A file that was scanned with a read error is scanned again at the next start. | Its summary lacks the hidden records, so trimming could have deleted the last copy of an uncovered one. | Such a file is neither trimmed nor rewritten. |
| A flush of the index can fail for ever. | A collection waited for it without a bound. | It waits for the flush or its failure. |
| Before a forced removal the remaining servers read every committed record. | Every removal was refused once anything was trimmed. | They read from the floors. After a failure the list is made again if a checkpoint has committed since. |
| A restore from copies ends the history at the first missing record. | It dropped the whole history: the simulator's seed 3 expected head 0. Applying it could also stop every sequencer at a trimmed cut. | Covered records count as held, and a floor supplies the hash. The restore cancels a begun attempt. |
| An outcome without a segment is completed from the history. | An expired outcome has neither a segment nor a position, so the lookup asked for position 0 (seed 5). | It is delivered as it is. |
| Every leader commits the start of its term. | Each election of an idle cluster would have caused a checkpoint. | That command is no change. |

The first three, the forced removal and the last were found by reading. Their tests came later, with [the budgets](disk-budgets.md). Half of the simulator's archive seeds now end in the release's final faults: lost commits, former voters, restores from copies,
a moved voter, and the faults around one segment.

## Limits

- A restore from copies gives the cluster a new history ID, and the archive then refuses it, so checkpoints stop.

## A timeout that the port shortened

The archive's branch had merged the 30 s timeout of a batch of content into `PageTimeout`, 10 s, and git applied that without a conflict.
Six batches of 1 MiB can queue on one connection, which takes 12 s at 512 KiB/s. `TestLargeReadOutlastsItsTimeoutWhileTheIndexerFetchesIt`
passed in three full runs and failed in the fourth. The batch has its 30 s again.

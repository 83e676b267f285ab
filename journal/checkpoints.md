# Checkpoints and the archive

Written and measured in d47d5f4, which was never released, and [ported](archive-port.md) to cluster version 5. The archive's contents, the floors and the collection still hold. These parts were replaced:

- Step 3 now [prepares, marks and then commits](trim-after-marker.md), and the markers [form a chain](marker-chain.md).
- Step 4 now keeps [restore points, and waits for a grace period](restore-points.md).
- The chain of manifests became [a tree of pages](catalog.md).
- After a stop of all voters, the leader now [waits for the marker](marker-at-start.md).

## Problem

Nothing was deleted. A night of 576 million saves needed about 6 TB on the log servers and 230 GB on each resolver, there was no backup, and a leaked secret could not be removed.

## What the archive holds

| Option | Verdict |
| --- | --- |
| The log files, with the indexers' tables as a cache | No. Content would be stored twice, an old build would read in the order of history, and a collection would rewrite every log file. |
| The indexers' local tables, as they are | No. They differ between a group's members, are merged all the time, and lack losers and large files. |
| **Tables in the indexers' format, written apart at the positions of checkpoints** | A delta's base has the same path, so a chain lies in one slot, and a collection is a filter over that slot's tables. A build at an old position is a range scan. |

Beside them it holds the resolved history, a resolver's snapshot, and the sequencers' logs, tags and counters.
A node uploads a *pack*: a stream of files, cut into objects of 32 MiB. So an upload needs no disk, and each object is one request with a checksum. A manifest is an edit of its parent.
`minio-go` with a small directory backend is preferred to `gocloud.dev`, because the directory backend must flush before any log is trimmed.

## An attempt

1. A Raft command draws the attempt's number, and fixes the position P and the *floors*: the cut of every live segment, and the last segment ID. Any other segment up to that ID is closed and covered, which is a committed statement and not a missing row.
2. Two resolvers must name the same head at P. One uploads the history, and one member of each group its slots. Every key has the attempt's number.
3. The leader uploads the sequencers' state and the manifest, commits the checkpoint unless a later attempt has begun, and writes the commit marker.
4. It then deletes every object of this or an earlier attempt that the checkpoint does not name. No later checkpoint can name one, so this needs no further coordination.

Snapshots were first written inside an attempt, to keep the rule of step 4. That delayed checkpoints by 85 s, so a committed reservation now exempts their objects.
Nodes learn the checkpoint through their heartbeats, because a new view every 20 s would reach every client.

### What changed while it was built

| Question | Options | Choice |
| --- | --- | --- |
| The logs at P | A copy under the mutex grows with every agent that ever existed. A snapshot of the store cannot be opened at one command, because commands are applied in batches. | A background scan of the changing rows. The cuts through P raise a stale row, and the later ones lower a newer one. The sequences must add up to P, or the attempt fails. |
| The floors | Computed by the leader in the background, they would make a large Raft entry. | Computed when the command is applied. `BenchmarkBeginAttempt`, three runs on a busy AMD EPYC: 0.68 to 0.73 ms with 4,000 live segments, and 36 to 39 ms with 100,000. The second would need the other option. |
| A job that keeps failing | A new attempt repeats all other groups' uploads, each longer than the last, and none can be deleted before a commit. | Repeat only the job. The exception is a failure after a `gc`, which may have expired P. |
| A job that responds but does not end | No timeout lets one lagging indexer stop all checkpoints. A fixed one never lets the first upload of a long history finish. | After 20 s, doubling, another node gets it too. |
| The waits of `backup` and `gc` | A long call needs waiters in the leader, and says nothing meanwhile. | The client polls with a goal, a checkpoint number or a generation, which any leader understands. |
| The retention | A command of its own would race with a proposed view. | It is a change of the view, whose tagged positions are listed when it is applied. |
| When sequencers trim | Only when short of space: the Raft snapshot for an emptied voter would grow to half a disk, and its receiver holds two stores. | Keep 65,536 covered cuts, which is 11 minutes at a cut in 10 ms, and none when short of space. |
| The end of a shard's listing | With trimmed segments, a page could end before the newest ID, and a drain's proof would never be complete. | The newest segment of each shard stays. |
| The alert | The age of the last checkpoint grows in an idle cluster. | The *lag*: for how long some change has had no marker. A new leader starts it at 0. |

Cuts are trimmed with one range deletion. In one run that wrote 2 GB of cuts to the store and kept the last 24 to 32 MB, its directory peaked at 59 MiB.

A leader whose state is older than the marker serves cuts until it has read the archive. Waiting for that read would let an outage of the archive stop saves.

## Collection

`gc --before N` commits N and the earlier tagged positions in the view. Reads below N then fail at once, and each following attempt does a bounded part of the work, so checkpoints continue meanwhile.

| Trap | Rule |
| --- | --- |
| The change at N, and its winners, need the tree at N − 1, but that change may be the one that removes a secret. | Keep the rows of N − 1, and only the content that exists at N. |
| A chain that starts before N holds collected bytes, also in a later snapshot. | Replace it by a whole copy, and rewrite those snapshots. |
| The winner of a later conflict can be a deletion before N. | Keep each path's last deletion. |
| A snapshot for each tag would cost a whole tree. | Keep one layer below N, with the rows that some retained position needs. |
| An object stays while any file in it is named. | All files of a pack have the same range of positions. |

## Restore

The hosts of several sequencers must choose the same checkpoint. The first writes its choice into the new archive with a conditional request, and the others read it.

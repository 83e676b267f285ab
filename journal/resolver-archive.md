# The resolvers' part of a checkpoint

Written and measured in d47d5f4, which was never released, and [ported](archive-port.md) to cluster version 5. It still holds. The snapshot has since gained [pages of idle logs](idle-agents.md#resolvers).

## Problem

A night leaves about 230 GB of history on each resolver, and an emptied one replayed all of it. Once cuts and logs are trimmed, it cannot.

## Which snapshot is archived

A snapshot is copied while changes are resolved, so its position is known only at its end. These options were compared by reasoning; only the last was built.

| Option | Verdict |
| --- | --- |
| Stop the pipeline at the checkpoint's position P | No. A resolver has passed P when it gets the job, and outcomes would wait. |
| Write one during the job, for the next checkpoint | No. The catalog would name a state after P, which a restore must not use. |
| **Upload the one on the disk, if it is at or before P** | It adds no work under the state's lock. A collection on a busy cluster takes one more attempt. |

Each frame is verified during the upload, because after a collection the snapshot is the only copy of the state.
The first version decided whether a snapshot is due from the previous catalog. The first checkpoint of a long history then had none, so the job's own files count too.

## Starting

The first version always replaced the state. A resolver whose load outlasts a checkpoint interval could then be overtaken by trimming for ever.
Now one that has passed the archived snapshot copies the archived history in place.
It ignores the log servers' "trimmed": lacking a covered header for 1 s has the same remedy, and includes a shard that is down.

A block names its cut "or an earlier one", which may be trimmed although the resolver has all its positions. So the sequencers report the position of the last trimmed cut too.

## Purging

Rewriting the chunk that has the boundary would need free space and a second way to write chunks. It is evicted instead, so `gc` may wait for one more checkpoint.
A snapshot can keep the digest terms of files that were replaced while it was written. They are hashes, without content.

## Measurements

`taskset -c 22,23 go test ./internal/server/resolver -run xxx -bench StartFromCheckpoint -benchtime 1x -count 3`, on two processors of a shared AMD EPYC.
The archive is in memory, and the chunks are on tmpfs. There are 2 million files, and 1.6 million changes of 2.6 files follow the snapshot, so the next is just due.

| Measure | Three runs |
| --- | --- |
| Load and verify the state | 4.6 s, 6.6 s, 7.0 s |
| Archived history | 189 bytes for each change, or 73 for each edited file |
| Upload, with its sleeps | 116,000, 89,000 and 97,000 changes/s |

That start reads about 430 MB, which would add about 4 s at 100 MB/s. Snapshots at most double the uploaded bytes, and only the last is kept.
The benchmark's paths are regular and its agents share a name, so real histories are larger. Hashes are 123 of the 189 bytes.

Not measured: a start from S3, other compressors or page sizes, and the effect of a job or of its sleeps on the saves' p99.

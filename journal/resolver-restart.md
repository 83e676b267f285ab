# How a resolver restarts

## Problem

The old indexer rebuilt its table of live files from the index's rows, which had the paths. A resolver has no rows. Its table
holds hashes of paths, and those were Go's `maphash` under seeds that cannot be exported.

## The snapshot

| Option | Cost | Verdict |
| --- | --- | --- |
| Keep the paths in memory | about 60 more bytes for each file, and a second allocator | no |
| Merge the last snapshot with the history since, by path | decodes and sorts the whole history a second time | no |
| Read the files from the indexers' slots | a resolver would depend on every group, and they depend on it | not before an archive holds the slots |
| Copy the table, with a hash whose seed can be stored | a slower hash | chosen |

The hash must resist collisions that an agent constructs, since one would merge two files. That excludes xxHash. SipHash-128
is made for this. `BenchmarkUniformEdits`, with both builds running at the same time on a loaded machine, in ns for a change:

| Hash | Runs |
| --- | --- |
| `maphash`, twice | 1,086, 1,507, 1,033 |
| SipHash-128 | 1,240, 1,471, 1,160 |

So it costs about 0.1 µs, in the stage that runs in parallel.

Copying and encoding the table of 2 million files takes 120 ms, which no outcome may wait for. Copy-on-write by shard would not help:
random edits touch all 512 shards within a few thousand changes, so the resolver would do nearly all the copying at once. Instead the
snapshot takes one shard at a time, and a copied shard logs its later writes. The snapshot is exact at its end, not at its start.
Loading it takes 200 ms, without the disk. The map of directories is still cloned in one step.

## From a peer

The old indexer copied a Pebble checkpoint into a second directory, paused its replay meanwhile, and then switched. A resolver needs
the peer's whole history, since it serves that to indexers. Resolving costs about 1 µs for a change of 151 bytes, which is 150 MB/s:
about what a small machine's disk takes. So a snapshot from the peer would save little. The resolver reads the peer's blocks as one more
source of changes. That needs no transfer protocol and no second directory, resumes anywhere, and checks every hash. Once old history
can stay in an archive, starting from a checkpoint will be far faster, and should replace this.

## Chunks

- A restart starts a new chunk. `vfs.File` cannot truncate, and overwriting a torn tail could leave old, valid frames after the new ones.
- I first meant to store no index, and to scan a chunk on first use. Ten changes of one path can lie in ten chunks, so that query would read 640 MiB.
- Damage in a sealed chunk discards the whole history, as damage in the old index did. Repairing one chunk from a peer would be
  cheaper, but a resolver with a hole in its history is a state that indexers would have to know about.

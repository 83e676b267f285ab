# The archive's storage, and restore

Written and measured in d47d5f4, which was never released, and [ported](archive-port.md) to cluster version 5. The copy and the rules for two clusters still hold. These parts changed:

- The pin that is rejected below was adopted for long copies, as [the restore by reference](restore-points.md#restore-by-reference).
- The leader now lists the archive [once an hour](restore-points.md#the-grace-period) to delete objects, not after each checkpoint.
- A copied directory now needs [an explicit restore](explicit-restore.md), and [the S3 client](s3.md) checks every response.

## Problem

Logs are trimmed on the word of the archive, and a restore is needed when nothing else is left. So a wrong URL, a copied directory or a half-finished copy must fail with an error.

## Copying from a running source

The source deletes replaced objects after every checkpoint, and a large copy takes hours.

| Option | Verdict |
| --- | --- |
| Choose a checkpoint, record the choice, then copy. This was the first design. | No. Its objects can vanish, and an immutable choice cannot be withdrawn. |
| Pin a checkpoint in the source | No. It needs write access, and a forgotten pin would keep what `gc` must remove. |
| **Copy the newest until one pass is complete, then record the choice with a conditional request** | Layers stay, so each pass copies only what is new. It ends if the copy is faster than the source's uploads. |

Keys stay the same, so manifests need no rewriting. A file's checksum is verified before its last object is uploaded, so a resumed copy can skip every pack whose objects exist.
Hosts take the packs in random order, and so divide the work without coordination.
The archive also records which history is restored: a host that omitted `--restore` would otherwise start Raft with another state.
A host that arrives after the cluster has started bootstraps nothing, because that checkpoint may be gone.

One run of `dev --restore` with 2 million files of 200 bytes (`bench --files 2000000 --file-size 200`) took 3.8 s until the first save, of which 0.8 s copied 680 MB.
Both archives were directories in memory, on one busy machine; a copy over a network was not measured.

## Two clusters, one archive

| Case | Rule |
| --- | --- |
| Another cluster, or a second bootstrap with the same file | The history ID in the archive refuses it. |
| A copied `dev` directory has the same history ID | The default URL is relative, so the copy has its own archive. With an outside archive, the copy is refused while the original is on the same machine. |
| `file://` names a local directory on each host | Checking the uploaded objects is not enough: the leader and all uploaders can share a host. Every node with data therefore writes an object, and the leader commits nothing until it sees all. |

The first version wrote `dev`'s default URL into its cluster file. A second bootstrap with that file, which released tests do, would then have been refused. Now `dev` renames the earlier history's archive.

## Listing

A night has several hundred thousand objects by estimate, and S3 lists 1,000 in a request. Listing all after each checkpoint would take longer than the interval.
Keys start with the attempt's number, so the leader lists only new attempts, and finds replaced objects by comparing catalogs. It lists all after an election, at the end of a collection and at each whole manifest.

## Surprises

- `minio-go` ends a canceled listing or bulk deletion without an error. A short listing could hide a marker, so the backend checks the context afterwards.
- A missing bucket and a missing key both have status 404. Only the second means an empty archive.
- SeaweedFS 4.18 serializes conditional writes of one key with a growing backoff: of eight concurrent ones, the last had not finished after 30 s. The contract test therefore races three, as three hosts would. Records are read before they are written.
- SeaweedFS also listens on sockets in `/tmp` that are named after its ports, so two test servers need different ports as well as addresses.

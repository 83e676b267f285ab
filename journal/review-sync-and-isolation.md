# Review of the changes since the first release

This review was made by a model that had written none of the code. It covered the net change to code, tests and docs from e4d9ce4 to ab586f8. Nothing was timed.

## Bugs

| Bug | Fix | Test, which failed before the fix |
| --- | --- | --- |
| On overlayfs, the kernel grants a read lease on a file that is mapped for writing once its descriptor is closed. The sweep deleted such a displaced file, and later writes were lost. | A granted lease is not trusted there, so the sweep reads `/proc`. It now ignores read-only descriptors, which include its own. | `TestMappedFileOnOverlayFSIsKeptUntilItIsUnmapped` (needs the right to mount), `TestOpenInodesOmitAReadOnlyDescriptor` |
| An indexer created a whole checkpoint, with a flush and a copy of its write-ahead log, before it refused a requester of the first release. That requester asks every second while it is far behind. | The format is checked before as well as after. | `TestRefusedRequestCreatesNoCheckpoint` |

The test of format 1 rewrote an index with today's code, so it would have followed any accidental change of that format. It now opens a checkpoint that the first release wrote, and moves it to format 2.

## Upgrade

The first release stored 9 changes: 300 small files, 12 MB of random bytes, deltas, 20,000 files in one change, deletions, a rename and a conflict. It also set two tags, and made a checkout with local edits.
All of the following held twice: with SIGTERM, and with SIGKILL of every node, between the releases.

| Step | Result |
| --- | --- |
| The new binary opens the directory. | The archive and the listing at every position, the log, the head's hashes and the tags are identical. The checkout lists the same edits, merges and saves. |
| The first release opens it again, still at format 1. | It saves. |
| The new binary saves 600 small files from one process, and then 20,000. | The first release's CLI reads every position identically, and `verify` passes. |
| The first release opens format 2. | It exits, and names the directory to delete. |
| Each indexer's `index/` is deleted. | The first release replays, reads every position identically, saves and verifies. |

Log servers have an `index/` too, so the changelog now says which one to delete.

One cluster mixed both releases in every role but the gateway, and stored 6,000 files in one change. The new indexer refused a checkpoint without `max_format`. The old one, after its index
was deleted, replayed the logs and then served the same archive alone.

## Checked without a finding

- The shared Huffman table: 260,016 coded blocks of uniform and skewed symbols, 140,478 of them with the shared table, all decoded to their input.
- By reading: a block's parts, its row and the format row are in one batch; the version in memory rises before that batch commits; the resolver's sorted operations map back to the header's order.
- By reading: the sweep that runs beside a sync lists its directories once, at the start, and shares no name with the sync's recovery.
- The search for duplicates lists only import blocks.

## Left as it is

| Finding | Reason |
| --- | --- |
| An interrupt that comes after a sync's last write waits for the rest of its sweep. | That is bounded by the size of the sync, and a kill is safe. |
| `lsof` on macOS, NFS and SMB were not run. | No such machine. |

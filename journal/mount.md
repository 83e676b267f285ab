# The mount

A checkout of 2 million files is 8 GB for each agent. Compilers and editors need a directory, so the tree has to be lazy.
A checkout's rules (merges, renames, withheld files, exactly-once saves) are 6,000 lines that took many rounds of bugs, and must not be written twice.

## The seam

| Option | For | Against |
| --- | --- | --- |
| A. A second implementation, on `filemerge`, `pathrules` and `pendingsave` | It sees every operation, and needs no scan. | Those packages are a tenth of the rules. Carried renames, deferred deletions, withheld files and the recovery of a killed sync would exist twice. |
| B. The checkout's logic on a file system interface | One set of rules | About 40 operations (leases, exchanges, inodes, ACLs), and every step that iterates the records would still cost the whole tree. |
| C. A sparse checkout, with a prefix for each touched file | No new state | A prefix cannot express a deleted directory, and `isSelected` is linear in the prefixes. |
| D. A checkout that holds only the touched paths (chosen) | The commands, their output and their crash recovery are the same code. | The first edit of a file is a flushed transaction. `sync` cannot count the untouched files that changed. |

Only D was built; the others were rejected by reading the code. D needed three hooks:

1. The differences of a sync come from the target's listings of the local directories. So its cost does not depend on the positions that it crosses.
2. "This directory has a tracked file" also consults one bucket, which says whether a directory still has a lazy file. The mount uses the same bucket instead of whiteouts for directories.
3. A path in an argument is claimed first.

Commands could run inside the mount's process, behind a socket. They run in their own instead, so flags, tokens, signals and output needed no protocol, and a killed command is the case that checkouts already recover from.
The lock is a virtual file, so the kernel releases it after a kill and checks the user.

## What went wrong

- The mount deadlocked on itself at the first `mkdir`. The state's stamp resolved the symlinks of `/proc/self/fd/N`, which walks through the mount point. Such a process cannot be killed; only `umount -f` ends it, so the tests use `MNT_FORCE`.
- The plan was to invalidate the root's entries after a sync. That unhashes the working directory of every process below them, and `getcwd` fails. The mount compares each cached entry instead, and keeps the directories that still exist.
- A notification needs the directory's lock, which a delayed `create` holds. So the nodes are compared before the namespace is unlocked, and the kernel is notified afterwards. A request in between gets `ESTALE`, and the kernel repeats it.
- The model found three differences, each where the checkout asks the disk whether a tracked file exists. A directory whose last lazy file left with a sync stayed behind (seed 28).
  A deletion followed a rename onto a lazy file (50). A moved conflict outlived the return of its old path (59). None lost an edit.
- go-fuse's `fs` package moves an inode after `Rename` has returned, so a concurrent request can compute the old path. The mount uses the raw API, with one mutex for paths and the backing directory. This was decided from its source, not measured.
- `posixtest`'s `FcntlFlockLocksFile` expects two record locks of one process to conflict. The mount leaves locks to the kernel, which follows POSIX.

## Figures

`scripts/bench-mount.sh`, on 3 cores of a shared machine, which also ran the cluster. The tree has 502,574 files in about 26,000 directories.

| Measure | Result | Target |
| --- | --- | --- |
| ready | 30 to 33 ms; once 98 | 200 ms |
| `changes`, 100 edits | 26 to 32 ms | 50 ms |
| `sync` across 999,366 positions, 100 edits | 61 to 91 ms | 1 s |
| memory, idle | 43 MiB, of which 37 are pages of the binary that all mounts share | 40 MiB |
| memory, peak of `find` over the tree | 298 to 308 MiB, with `GOGC` at 50 | 512 MiB |
| `go build`, link only; with the project's packages compiled | 1.05 and 1.06 times a local copy; 1.05 and 1.14 | 1.3 |
| `sed -i` | 8 to 12 ms for each new file, which is a flushed claim | |

`debug.FreeOSMemory` after the start did not change the idle figure, because the heap is 3 MiB.

A sync is slower when the kernel has cached the whole tree, because every cached directory has to be checked.

| Method, after a walk of the tree | 1 position | 10,250 | 200,753 | 999,366 |
| --- | --- | --- | --- | --- |
| List each cached directory again | | | 7.7 s | |
| List the differences first, for at most as long as that would take | 30 ms | 133 ms | | 15.6 s |

The differences across a million positions did not end within 7.8 s, so that case paid for both. The mount now skips them above 16 positions for each cached directory.
The case still misses the target: it costs one listing for each cached directory, whatever the distance. A cheaper listing of differences, or `FUSE_NOTIFY_INC_EPOCH` (not in go-fuse 2.12), would fix it.

One later run on 32 quiet cores: ready in 38 to 51 ms, 44 to 45 MiB idle, 306 MiB at the peak of a walk, and 54 to 64 ms for the sync across a million positions. After the walk, that sync took 3.2 s.

## Small differences from a checkout

- The owner's permissions that `chmod` removes from a directory return at the next mount, or when the kernel evicts it from its cache. They do not restrict `sync`.
- A sync to an earlier position renews the mtime of every unedited file.
- Files that were edited or renamed stay in `.cutlog/backing`, and each `sync` compares them.

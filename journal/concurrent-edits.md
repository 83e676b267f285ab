# Edits that race with a sync

## Problem

A sync exchanged the new file with the old one, checked the old one's content, and deleted it. A process that had the old file open wrote to a deleted inode afterwards. Without an atomic exchange the sync
renamed over the file, and lost any write since its last `lstat`. We knew both from reading the code, took them for windows of microseconds, and first only documented them.

The first is as long as the descriptor is open. `TestAppendsThatRaceWithSyncsAreNeverLost` has eight appenders, which hold their descriptors for 0 to 49 ms, beside 40 syncs:

| File system | Lines lost before | After |
| --- | --- | --- |
| ext4 | 105 of 1,110, 102 of 1,012, 117 of 1,018 | none in 3 runs |
| FUSE (bindfs 1.14.7), which has no exchange | 111 of 1,592 | none in 16 runs |

## Options

| Option | Verdict |
| --- | --- |
| Write the new content into the old inode | A build would read half-written files, and it overwrites a concurrent write. Not built. |
| `flock` | Editors and shells take no locks. Not built. |
| Take a read lease before the exchange | An opener with `O_NONBLOCK`, such as `touch`, would fail while we hold it, and a process can open the file just after. Not built. |
| **Take it after the exchange, and undo the exchange if it is refused** | Kept. The edit stays at its path, and the next sync merges it. |
| The lease alone, then delete | An `open` that has resolved the path but not yet counted itself as a writer is invisible, and many systems have no leases. |
| Keep displaced files for an hour, and ask nothing | Only postpones the loss, and a build that follows the head would keep an hour of versions. |
| **Keep them for 10 s, then delete those that are closed and unchanged** | Kept. Without leases, `/proc` or `lsof` tells what is open. |

A displaced file's name holds its expected hash, so moving it is one atomic step and needs no state. Each sync deletes as many as it adds and 16 more, so a small sync after a large one stays small.
The first version swept up to 256 and twice its own files, at its end. On a file system that discards freed blocks, sweeping 100 files took a sync of 100 from 82 to 106 ms up to 151 to 199 ms, against a target of 200.
The sweep now runs beside the sync, which takes 108 to 138 ms on a larger tree.

Without an exchange, the old file is moved out, and the new one is linked to the path. The link fails if somebody created the path in between. Linking the old file to a backup and renaming over it
would leave no gap, but loses an editor's rename in that instant.

New files had a third window: a process could write between the sync's `O_EXCL` create and its write at offset 0. The sync now appends.

## What the FUSE runs found

- A deleted file that is open keeps a hidden name, as on NFS, so emptying the staging directory failed. Leftovers are now ignored.
- A path-based FUSE server gives each hard link its own kernel inode. After an undo had linked a file back, the lease was granted although the file had a writer. Leases are now not trusted on FUSE.
- With leases, 6 of 11 runs missed one line. It was in its file in the backing directory in all three runs that we inspected, so we take it that the test had read a cached size through the other link.

NFS, SMB and macOS were not run: the test machine's kernel has neither client.

## An independent check

A harness ran the CLI against `cutlog dev` on ext4, tmpfs and bindfs, as root and as another user. Each write carried a unique token: appends, saves by rename, truncations, rewrites of the same size, `mmap`,
and descriptors and mappings held for 12 to 15 s. The store deleted files and changed their type, some files were read-only, `save` ran beside the writers, and syncs were killed at random or as soon as a path changed.
Three runs used checkouts that the first release had made, and in which it was killed in mid-sync.

| | Runs | Syncs (killed) | Writes | Lost | Preserved | Of those, without a warning | Missed by `changes` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before the fixes below | 3 | 504 (52) | 15,274 | 0 | 49 | 3 | 1 rename; 111 `mmap` on tmpfs |
| After the main ones | 14 | 3,540 (598) | 79,268 | 0 | 694 | 0 | 17 `mmap` on tmpfs |

No path stayed blocked after its writers had closed, `displaced/` always drained, and two runs with kills but no writers preserved nothing. The last two runs had every fix.

| Bug | Found by | Fix |
| --- | --- | --- |
| Without leases, the sweep deleted a file that was mapped but had no descriptor, and a later write was lost. | Review. It first failed to reproduce: root saw the FUSE server's own descriptor. It did as another user. | Read `/proc/*/maps` too. |
| A kill or an error dropped the warning about a preserved file. | Harness | Queue it in `unreported/`. |
| An edit between a sync's write and its `lstat` became part of the signature, so `changes` never saw it. | Harness | Only the first sync stores signatures of written files. After a sync of 100 files, `changes` took 13.5 to 14.1 ms instead of 11.1 to 12.5; the sync took 32 to 36 ms either way (three alternating medians). |
| A save by rename during a read made the sync exit with 1. | 1 of 150 syncs beside an editor in a loop | Block that path. None in 600 since. |
| An unedited file or symlink was preserved if its path was created while it was out of the tree. | Harness, on bindfs | Compare it with its base first. |
| Without an exchange, a file that had just become a directory made the sync and its recovery fail with `ENOTDIR`. | Review | Rename the directory back. |
| Pruning called `Remove`, which deletes a file that has just replaced the directory. | Review | `rmdir`. |
| The grace period could be 9 s. | Review | Round up. |

A root process also held a root-owned file open while another user synced, and wrote after 12 s. The write was lost: that user gets no lease and cannot inspect the process.
Such a file is now preserved with a warning. That costs a shared checkout one file for each that another user wrote, until somebody deletes them; keeping them silently would grow unseen.

Two limits remain, and are documented:

- Without leases, nothing shows another user's processes. Ownership is no guide there, because network file systems map it.
- A second write to a dirty mapped page changes no timestamp, nor does any write on tmpfs to a page that was read first, so `changes` misses it. A lease during the scan would catch only the first case, and fail other processes' `O_NONBLOCK` opens.

## Old files in searches

A displaced file's name ended with its path, so `grep -r --include='*.go'` found old code after a rename, until the next sync. The path is now in base64, and `changes` and `save` sweep too.
Plain `grep -r` still reads a displaced file until it is swept. These options would hide it, and were not built:

| Option | Why not |
| --- | --- |
| Truncate or scramble the file once a lease shows that it is closed | A compiler's `open` that has already resolved the path would read the wrong content. |
| Unlink it, and hold its descriptor in a background process | A kill of that process loses the late write. |
| Move it out of the checkout | That needs a writable directory on the same mount, and leaves files behind when the checkout is deleted. |
| Remove the directory's permissions | `grep` and `rm -r` then fail, and root reads it anyway. |

A preserved file was announced once. `changes` and `save` now list it until it is deleted. Another user's file that is still unedited after 24 hours equals a stored version, and is deleted.

## The resulting rules

`sync` moves an old file out of the tree before it checks it, so it destroys no write, except by the invisible writers below.

| A process | Result |
| --- | --- |
| edits the file while the sync runs, or has it open for writing | The file moves back, and `sync` exits with 3. Close it and sync again to merge the edit. |
| also writes the new file during that moment | One version goes to `.cutlog/preserved`, with a warning. |
| writes the old file after it was replaced or deleted | A later sync moves it to `.cutlog/preserved`, with a warning. |

On local Linux file systems other than overlayfs, `sync` detects every writer of a file that you own, and root detects all. Another user's old file cannot be checked, so it goes to `.cutlog/preserved` too.
On NFS, SMB, FUSE and macOS the last row applies to open files, and on overlayfs (most containers) to files that are mapped but closed.
On overlayfs, an old file that a process of another user or container still holds after 10 s goes to `.cutlog/preserved`, which gets its later writes.
On NFS, SMB, FUSE and macOS such a process, or one on another machine, is invisible. So old files stay in `.cutlog/retained` for 24 hours more, and `changes` and `save` preserve any that has changed.
A first write after that time is lost, so close files before a sync. You may delete `.cutlog/retained` to free space.

Without an atomic exchange, as on NFS, a path is absent for a moment while it is replaced. If a sync is killed or fails before it prints a warning or a conflict, the next one prints it.

Old files stay in `.cutlog/displaced` for at least 10 s, and until they are closed and unmapped. Each later sync deletes them while it runs: at least as many as it adds, and 16 more.
`changes` and `save` delete them all.
Their names have no part of the path, so patterns such as `*.go` do not match them. Plain `grep -r` reads hidden directories, and needs `--exclude-dir=.cutlog`.

`changes` and `save` list the files in `.cutlog/preserved` until you delete them. Only another user's file that is still unedited after 24 hours is deleted automatically.

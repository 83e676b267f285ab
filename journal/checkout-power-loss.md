# Checkouts and power loss

## Problem

The state was flushed and the working files were not, on the reasoning that git does not flush either. But a person reads a diff before a git commit, and an agent runs `save` after a reboot.
`TestPowerLossAfterACommandLeavesNoFalseEdit` copies the image of a mounted ext4 file system, which keeps only what reached the device. At 1a5332c, `changes` in the copy of a fresh checkout listed its files as modified.

The same cause has more forms: a lost creation passes for a deletion, a lost exchange for a revert of another agent's edit, and a saved file that its editor never flushed for a truncation.

## Options

| Option | Verdict |
| --- | --- |
| Refuse to save empty files, or prefixes of the base | Misses the other forms, and refuses real edits. Not built. |
| Record the boot ID and the unflushed paths, and distrust them after a reboot | Costs nothing, but cannot tell damage from an edit made before an ordinary reboot. Not built. |
| Always `syncfs` | A sync of one file would wait for a build's output. Not built. |
| **`fsync` each file and directory, 64 at a time; `syncfs` above 2,048 paths** | Kept. The threshold is a guess, and was not tuned. |

Staged files are flushed before their intents, so an exchange never installs unwritten content. A resumed sync treats zeros in a new file as unwritten blocks.

The tree was Go's `src` (11,478 files, 127 MiB), without the content cache, on ext4. The machine's 32 cores had a load average of 79 to 95 from other tests. The versions alternated.

| Milliseconds | 1a5332c | With flushes |
| --- | --- | --- |
| Checkout | 415, 332, 294 | 1,517, 1,001, 929 |
| Sync of 100 files | 83, 71, 59 | 108, 98, 98 |
| Save of 100 files | 102, 116, 102 | 117, 108, 117 |
| `changes` | 46, 43, 46 | 47, 43, 44 |

A first checkout now takes three times as long. Starting the writeback while content is still arriving was not tried. The test cuts the power after each command, not during one, and macOS was only compiled.

## A damaged state

bbolt reads its free list in `Open`, and faults if that page is beyond the end of the file. A read-only open reads only the meta pages, so it goes first and compares the sizes. Other damaged pages make bbolt panic,
which each transaction turns into the same error. An empty `state.db` used to pass for a checkout that had not started, and `checkout` then adopted the old files as new ones; it now counts as damage unless the directory is empty.
`NoGrowSync` is off, because bbolt documents it as unsafe on ext4.

The state is not rebuilt from the files: with a guessed base that is too new, the next save would overwrite other agents' edits.

## The resulting rules

Any command may be killed at any point. Run it again. If an interrupted sync has changed a file, `changes` and `save` refuse to run until a sync has finished.
That one may have any target, so a position that does not fit the disk can be skipped; a return is refused like any sync to an earlier position. An interrupted save appears once or not at all, and the next command finds out which.

Files are flushed before the checkout records them as synced or saved, so a power loss turns none of them into an edit. Flushing an edit that you have not saved is up to your editor.
A `.cutlog/state.db` that is damaged, is an older copy or is another checkout's is refused, and no file is touched: make a new checkout, and repeat your unsaved edits there.
Copy or restore a checkout only as a whole. After `.cutlog` was replaced in an existing directory, `save` refuses edits until you have reviewed them and deleted `.cutlog/generation`.
Without extended attributes, that check uses a small file in the cache directory, and ends if that is deleted or a FUSE daemon renumbers the root.
If `user.cutlog.generation` is removed from the root, it detects only a `.cutlog` that was last used in that directory.

# The CPU time of a first checkout

A checkout of 50,000 files took 20 CPU-seconds, and `cp -r` 2. Figures are from 4 cores of a shared machine, on ext4 without a journal.

## Profile

These are CPU milliseconds for 20,000 files (287 MB, 2,061 directories). `cp -r` took 1,340.

| Work | Before | After |
| --- | --- | --- |
| create and write the staged file, and hash it again | 3,660 | 1,860 |
| open its staging directory, or create the directories | 850 | 310 |
| for each file: rename, log line, ACL and parent directories | 2,300 | under 200 |
| receive, decompress and verify | 1,230 | 1,120 |
| content cache | 550 | 580 |
| state, listing and garbage collection | 1,270 | 1,060 |
| Sum | 9,940 | 5,140 |

The limit is `cp -r`, plus decoding and verifying, plus the cache's copy: about 3,000.

## Options

| Option | Verdict |
| --- | --- |
| Write in place when the directory began empty | A killed checkout would leave partial files that look like edits. Not built. |
| Keep the directories and the log open for a chunk | At most 1,500 of the 9,940, since each file's rename remains. Not built. |
| **Stage the files at their own paths, and rename the highest new directories** | Kept. Each file still has a committed intent, and is complete and flushed before it appears. |
| `GOGC=400` | 10% less CPU for twice the memory. Not kept. |

A directory is renamed only if it would have inherited the same owner, group and default ACL at its destination. Otherwise, and on a file system that ignores case, its files are renamed separately.

## A wrong first version

It logged the files only after all renames. A kill in between, and then an edit, would have made a conflict of a plain edit; before, that window was microseconds.
The second version logged the directory right after its rename, but counted that line only for a file that existed.
So [a deleted file came back](bugs/killed-first-checkout-restored-a-deleted-file.md). The files are now checked and logged before the renames.

## Result

CPU-seconds for 50,000 files, with the versions alternating, while a simulation loaded the same cores:

| Separate renames | Whole directories | `cp -r` and a flush |
| --- | --- | --- |
| 17.6, 14.6, 17.2 | 8.6, 8.5, 10.1 | 3.6 |

The target was 7, or 3.5 times `cp -r`; this is 2.4 to 2.8 times. What remains is in the profile: the kernel's work for each new file is 40%, and decoding 20%.

# A checkout's state

**Problem.** A sync of 100 files must take under 200 ms however large the checkout is, and a kill at any point must not lose an edit or apply a merge twice.

**Storage.** A single index file, as in git, is rewritten whole: the state of 900,000 files is 109 MB. Pebble creates and flushes several files at every open, and compacts in the background of a process that lives for 60 ms.
Neither was built. bbolt updates only the touched pages, and its lock serializes commands. Measured: 83 to 127 ms in a checkout of 50,000 files, and 40 to 60 ms in one of 900,000, where the edits were in one directory. The eight `fdatasync` calls of a sync took 7 ms together.

**Location.** Stored paths cannot contain `.git`, so that name would have protected the state for free. But tools such as `go build` take a `.git` directory for a repository. So it is `.cutlog`, and stored paths with that component are skipped, at any depth.

**Crash safety.** Comparing contents after a kill cannot tell whether the user's later edit was made on the old file or the new one. A staged file's absence can, so replacements are staged and renamed. New files are created directly: staging would add a cross-directory
rename, which takes a lock of the whole file system, to every file of a first checkout.

**Scan.** The first `changes` lost to `git status` (471 to 903 ms against about 340). I expected the system calls of opening 10,500 directories without following symlinks. The profile showed collection and futex time too: the live heap is tiny, so the collector ran continuously.
Alternating runs: 420, 350, 330 ms at the default, and 210, 150, 180 ms at `GOGC=800`, for 26 MB more memory. `changes` and `save` now set that.

**Line diff.** go-udiff stops searching after 100 differences, which would turn clean merges of large edits into conflicts. `internal/linediff` is Myers' algorithm, tested for minimality against dynamic programming.

**Ignore rules** are compared with `git ls-files` on 600 random pairs of files. Twelve re-encodings of a sample `.gitignore` also matched git; one with bare CR line ends ignores nothing, in git too.

**A misleading measurement.** One checkout used 28 s of system time instead of 5. A profile of another slow one showed ext4's `recently_deleted`: without a journal, inode allocation skips inodes freed shortly before. The benchmark's own `rm -r` would have
slowed whichever system ran next, so it now truncates instead.

# A sync lost the write of an invisible process

**Found by** an independent tester (a model) of the work tools; it was a documented limit.

**Symptom.** On overlayfs, a process in another PID namespace had a file mapped and closed. A sync replaced it, a sweep deleted the old file, and a later store was in no file.

**Cause.** The lease on overlayfs misses such a mapping, and `/proc` does not list the process.

**Fix.** A reference to a file pins its directory, and inotify reports a directory's deletion only when nothing pins it. So the sweep moves the file into a new directory, links it back, and deletes that directory. Without the report, the file is preserved.

A reference stays with the deleted link, so it is seen only once: [a later fix](sweep-deleted-files-without-proof.md) covers a kill after the probe, and other file systems.

**Cost.** About ten system calls for each swept file on overlayfs. A reader that holds an old file for over 10 s also gets it preserved.

**Test.** As root, `TestFileThatAnInvisibleProcessMapsOnOverlayFSIsPreserved`.

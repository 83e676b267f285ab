# `archive --output` destroyed the previous file on a nearly full disk

**Found by** an independent tester (a model) of the clients. The spool file, which keeps the previous output until an archive is complete, had caused it.

**Cause.** The output was truncated, and the spool copied into it, so the disk had to hold the archive twice.

**Fix.** The spool is moved from its end, a chunk at a time, and shrinks as the output grows. If growing fails, the output is cut back to its previous size, with its content intact.
A rename was rejected earlier, because it loses the owner, links and mounts. `fallocate` would still need twice the space. A failed archive also leaves an empty output empty.

**Cost.** Not measured.

**Test.** `TestArchiveReplacesAnOutputOnADiskThatHoldsItOnce`.

# A volume that was mounted late received a foreign log file

**Found by** an independent tester (a model) of the operator's procedures. It was a regression from the repair of lost log files.

**Symptom.** `serve` started on an empty mount point, and the volume was mounted 5 s later. The log server exited, and every later start failed with "two log files have the number 2".

**Cause.** The store took the mount for the loss of its file, and continued in a new one by path, up to 2 s before the node checked its lock file. Every store's repair could write or delete there in the same way.

**Fix.** The node's file system checks the lock file before each operation that creates, renames or deletes a path, so all stores share one check.
Only a mount between that check and the next system call escapes it; closing that needs operations relative to a directory descriptor, which Pebble's file system lacks.

**Cost.** One `stat` for each such operation, and none for writes or flushes.

**Test.** `TestNodeDoesNotModifyADirectoryThatReplacesItsOwn`.

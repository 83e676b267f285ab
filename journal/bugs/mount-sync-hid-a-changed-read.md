# A sync made `save --assert-read` pass although a file that was read had changed

**Found by** an independent tester (a model) of clients.

**Symptom.** After `gc`, the save failed and advised `sync`. The sync printed "0 written", and the save then applied. No command named the changed file. Any manual sync before the save had that effect.

**Cause.** The log of reads had only paths, and the save asserted their versions at the current position.

**Fix.** The log has the version of each read, and the save asserts that. The version is forgotten once a save has named the path as a conflict, or has written it.
Keeping it until the next read was rejected: a deleted file cannot be read again, and "lose, sync, save" would stop working.

**Cost.** One more lost save after such a sync. A save that is killed after its outcome can cause one needless loss, or drop the version before the conflict is printed.

**Test.** `TestSyncDoesNotHideAChangeOfAReadFile`.

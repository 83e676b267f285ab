# A sync to an earlier position and back dropped an edit that undid a change

**Found by** an independent tester (a model) of checkouts and tools.

**Symptom.** An unsaved edit removed a line that position 2 had added, or brought back a file that it had deleted. After `sync --at 1` and `sync`, both with exit code 0, the edit was gone.

**Cause.** The merge took the edit for part of the older version, and moved the base there. The sync back then saw no edit.

**Fix.** If a sync to a position before a file's base would absorb any of its edit, the base stays, as that of an unaligned path. If the file also needs other changes, it is left unwritten and reported.

**Rejected.** Storing the absorbed part, to apply it again on the way back, needs content in the state that survives kills, saves and restores.

**Cost.** A file that undoes only part of its changes makes that sync exit with 3. A file that was set to its older version by hand stays an edit at that position, until it is restored and synced.

**Tests.** `test/campaign/undoing_edits_test.go`.

# A sync to an earlier position and back silently dropped an edit that undid a change (partly open)

**Found by** an independent tester (a model) of checkouts and tools.

**Symptom.** An unsaved edit removed a line that position 2 had added, or brought back a file that it had deleted. After `sync --at 1` and `sync`, both with exit code 0, the edit was gone.

**Cause.** The merge took the edit for part of the older version, and moved the base there. The sync back then saw no edit.

**Fix.** The state records the latest position that the checkout has synced or saved. A sync to any earlier one, in either direction, copies an edited file to `.cutlog/preserved` unless the reverse merge yields it again.
The tree, the bases and the exit code are as before. Ignored and withheld files are no edits, and are not copied.

**Failed attempt.** Keeping the newer base of such a file was undone, after a tester found these faults:

- `restore .` at the earlier position wrote the later version, and `changes` did not list it.
- A partly undone file, or ignored build output, stopped a bisection with exit code 3.
- The edit was still lost in a forward step of a bisection, after a resolved conflict, and after the checkout's own deletion.

A recorded position would correct only the last. The first is inherent: a base must be the stored version at the checkout's position.

**Still open.** The sync back does not reapply the copy. That needs a second merge, whose input must follow later edits, saves and restores. It was not tried.
Reapplying only to a file that is unedited at the earlier position was considered and not built: it misses partly undoing edits, and needs new state in the recovery of a killed sync.

**Cost.** A second merge for each edited file in such a sync. A copy and its warning stay until the user deletes them, and a conflict with markers makes one too.

**Tests.** `test/syncs/undoing_edits_test.go`, with the expected failure `TestKnownIssueSyncRoundTripDoesNotReapplyAnUndoingEdit`.

# After `gc`, four tools read a version at its collected position

**Found by** an independent tester (a model) of the connectors, for MCP. A reviewer (a model) found the other three by reading.

**Effect.** With a retention, MCP could not edit or replace any file that nobody had changed within it: `save_change` failed with `position_expired`.
The import of a checkout with an old submodule failed in the same way. So did the first use of a checkout without a history ID, and the recovery of an old release's interrupted sync.

**Cause.** A version is the position of its put, so each tool read the tree at that position. A collection removes that tree, and keeps the version while a later tree has it.

**Fix.** They call `StatVersion` or `ReadVersion`. An MCP put on a base that no retained tree has is sent, and gets its conflict.
That is safe only if `position_expired` proves that the base is not current. So `StatVersion` now continues with the next retained tree if a second collection overtakes it.

**Cost.** Two more round trips for each file that is older than the oldest position.

**Tests.** `TestMCPSavesFilesOlderThanTheOldestPosition`, `TestDirectoryImportReadsASubmoduleOlderThanTheOldestPosition` and `TestVersion1CheckoutVerifiesBasesOlderThanTheOldestPosition`.
The recovery of the interrupted sync, and the race with a second collection, have none.

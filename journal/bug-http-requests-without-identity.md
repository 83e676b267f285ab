# Plain HTTP without `Cutlog-History` or `previous_epoch` (open)

**Found by** an independent tester (a model) of the documented limits. A save whose base was read before the cluster was re-created applies to an unrelated version.
An open that a client abandoned at a paused gateway later fences the live writer. The first example of docs/http.md invited both.

**Why no server can fix it.** In each case the harmful request is equal, byte for byte, to a correct one.

- `{"epoch":1,…,"base_version":1}` is also what a client sends that read version 1 of the new history. Positions are dense from 1 and epochs count from 1, so neither can carry a history.
- `POST …/open` is also what a restarted agent sends, and that open must fence. The gateway cannot know that the first request was abandoned while its connection is open.

**Options that were considered and rejected.** Requiring the header and the parameter refuses every documented HTTP program of the released versions.
Refusing an open by its age in the socket (`TCP_INFO`) misses a delay in a proxy, or after the read, and refuses correct opens on a busy gateway.

**What changed.** The example sends both. The Go and Python clients, the command line and MCP always did.

**Tests**, as expected failures: `TestKnownIssueSaveWithoutHistoryHeaderAppliesToAnotherHistory`, `TestKnownIssueLateUnconditionalOpenFencesTheLiveWriter`.

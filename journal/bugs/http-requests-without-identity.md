# Plain HTTP without `Cutlog-History` or `previous_epoch` (the second is open)

**Found by** an independent tester (a model) of the documented limits. A save whose base was read before the cluster was re-created applies to an unrelated version.
An open that a client abandoned at a paused gateway later fences the live writer. The first example of docs/http.md invited both.

**Why no server can fix it.** In each case the harmful request is equal, byte for byte, to a correct one.

- `{"epoch":1,…,"base_version":1}` is also what a client sends that read version 1 of the new history. Positions are dense from 1 and epochs count from 1, so neither can carry a history.
- `POST …/open` is also what a restarted agent sends, and that open must fence. The gateway cannot know that the first request was abandoned while its connection is open.

**Options that were considered and rejected.** Requiring the header and the parameter refuses every documented HTTP program of the released versions.
Refusing an open by its age in the socket (`TCP_INFO`) misses a delay in a proxy, or after the read, and refuses correct opens on a busy gateway.

**What changed.** The example sends both. The Go and Python clients, the command line and MCP always did.

**"No server can fix it" was wrong for saves.** The request is ambiguous only in a history that follows another, and the server can know that it is in one.
Such a history now refuses a save, a tag write or a `gc` without the header. A first history accepts them, so released programs work until the first restore.

| How the history began | How it knows |
| --- | --- |
| restore from copies, also by an earlier release | the ID has a suffix |
| restore from the archive | the bootstrap marks the voter's bootstrap ID |
| repeated bootstrap | the same mark, if `history-started` is beside the cluster file |

- Nodes write that record, not the bootstrap. Otherwise a bootstrap that is repeated before the first start would count, and a cluster that a release bootstrapped would have none.
- The mark is in the bootstrap IDs, because the first leader already merges those. A flag in the view would have been that of the leader's host alone, which may be a new machine.
- An open stays allowed. It carries no position or version, loses nothing, and its response gives a new program the header.
- A record in the user's cache directory, by port, would cover a `dev` directory that was deleted whole. It was rejected: every second trial on a machine would refuse plain `curl`, for a reason that is nowhere in the cluster's files.
- The Python client's first request can be a tag write. It repeats that once with the ID from the refusal.

**Tests.** `TestHistoryThatFollowsAnotherRefusesWritesWithoutItsHeader`, `TestLateUnconditionalOpenFencesTheLiveWriter`.

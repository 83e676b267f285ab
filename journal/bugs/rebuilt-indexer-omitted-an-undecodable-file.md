# A rebuilt indexer omitted an undecodable file from the status

**Found by** the [fix for restarts](status-forgot-undecodable-file.md), which left it open.

**Symptom.** After a group of indexers lost its disks, or a slot moved, the status was clean while reads of the file failed.

**Cause.** Only the indexer that had decoded the version stored the verdict, and a rebuild does not decode.

**Fix.** An indexer sends a verdict to every sequencer before it lists it. Each keeps a copy in a file outside Raft. After each new view, and every second while a list has a file,
an indexer sends its list and takes the files of its slots. It removes from the copies those that it sees replaced. No consensus is needed, because a verdict never changes, and a stale entry is removed again.

**Rejected.** Decoding every file in a rebuild, which reads the whole tree. Copies on other indexers, which can all lose their disks at once. A Raft command, which needs a new cluster version and a leader.

**Cost.** One call from each indexer to each sequencer for each view. A silent sequencer delays the first failing read of a version by 500 ms.
A restored history starts with empty lists. The simulator does not decode content, so it has no mutant for this.

**Tests.** `TestUndecodableVersionStaysListedAfterIndexersAreRebuilt`, `TestUndecodableVersionStaysListedAfterItsSlotMoves`.

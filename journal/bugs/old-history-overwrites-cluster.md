# A copy from an earlier history overwrote the cluster

**Found by** an independent tester (a model) of operations.

**Symptom.** One host's copy from an earlier history was put over its data directory. Its sequencer was elected, and its snapshot replaced the state of both intact voters.

**Cause.** The directory then had two history markers. The node took the first by name, ignored a `node.state` that named the other, and never compared its Raft state with either.
Its peers check only the ID in its handshake.

**Fix.** A node stops at its start unless all markers and `node.state` name one history. Each store has a marker of its own, because a store can be copied alone.
A sequencer also stops when a view that it loads, applies or receives in a snapshot is of another history, which needs no marker.

**Cost.** One empty file for each store. A store of an earlier release has no marker until this one has run on it.

**Test.** `TestDirectoryWithFilesOfTwoHistoriesIsRefused`.

# The status forgot an undecodable file

**Found by** an independent tester (a model), as a limit that was already known.

**Symptom.** After the indexers restarted, it was clean while reads failed.

**Cause.** The list was only in memory.

**Fix.** It is stored, and an entry is dropped only once its file is seen to be replaced, or its slot has moved.

**Cost.** One small file. A rebuilt indexer, or a new owner of the slot, [still lacked it](rebuilt-indexer-omitted-an-undecodable-file.md).

**Tests.** `TestUndecodableVersionStaysListedAfterIndexersRestart`.

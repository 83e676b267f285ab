# `gc --now` left expired messages in `resolver.retained`

**Found by** an independent tester (a model) of operations, on a cluster that was restored from copies after it had added resolvers.

**Cause.** A restore from copies renames a resolver's history, and the rebuild takes old headers from it. Only a running resolver that had passed its last position deleted it.
An indexer that no longer resolves never did, and neither did a resolver whose history the restore had shortened. Both reported the purge.

**Fix.** A purge deletes that history if it has an expired position. A running resolver first reaches the last checkpoint, after which it needs no old header.

**Test.** `TestPurgeDiscardsTheHistoryFromBeforeARestore`.

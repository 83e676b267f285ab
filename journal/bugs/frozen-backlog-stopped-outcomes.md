# A frozen segment's backlog stopped all outcomes

**Found by** an independent tester (a model) of combined faults.

**Symptom.** A closed frozen segment with 169 MiB of uncut saves on one running replica stayed unpublished, and other shards got no outcomes.

**Cause.** The leader cut only at a request for the end, because a shorter one may belong to another chain. The resolver's header budget was full before the end.

**Fix.** The leader asks the replicas for the hashes at the requested tail and at the end, and cuts the tail if one replica holds both.

**Cost.** Each such cut waits up to 1.6 s for the next probe.

**Tests.** `TestClosedFrozenSegmentIsCutOnlyAtAPrefixOfItsEnd`, `TestLastCopyOfAFrozenEndDelaysNoEarlierRecord`.

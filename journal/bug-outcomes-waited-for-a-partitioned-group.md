# Outcomes waited for a partitioned group

**Found by** an independent tester (a model) of failover.

**Symptom.** A Go agent got no outcome while its indexer group and one resolver were cut off from the other nodes, but not from the client.

**Cause.** The writer compared its group with the next only if every member was silent or had no feed. These members responded, and had a feed that never advanced.

**Fix.** It also does so once every member has reported the same position for a second. As before, it moves only to an indexer that has shown a later position, or that responds while its own is silent.

**Cost.** While the whole history is stopped, a waiting client queries one more group each second. It does not query all groups, so an agent still waits if the next group is in the same partition.

**Tests.** `TestPartialOutageOfAGroupAndAResolverDelaysNoOutcome`, with a mutant.

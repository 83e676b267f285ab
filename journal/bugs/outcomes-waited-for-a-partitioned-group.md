# Outcomes waited for a partitioned group

**Found by** an independent tester (a model) of failover.

**Symptom.** A Go agent got no outcome while its indexer group and one resolver were cut off from the other nodes, but not from the client.

**Cause.** The writer compared its group with the next only if every member was silent or had no feed. These members responded, and had a feed that never advanced.

**Fix.** It also does so once every member has reported the same position for a second. As before, it moves only to an indexer that has shown a later position, or that responds while its own is silent.

**Cost.** While the whole history is stopped, a waiting client queries one more group each second.

**Second fix.** An agent still waited if the next group was in the same partition. Querying all groups would cost 500,000 queries a second from 4,000 agents on 42 groups, exactly while the history is stopped.
So the remaining groups take turns of 3 s, which a comparison needs, and a client queries at most three responding groups at a time. With half of the groups partitioned, that adds a few turns.

**Tests.** `TestPartialOutageOfAGroupAndAResolverDelaysNoOutcome`, and `TestPartialOutageOfAllGroupsButOneDelaysOutcomesBriefly`, each with a mutant.

# Followers stalled on a gateway that still reached the leader

**Found by** an independent tester (a model) of uneven partitions, after the fix for [isolated hosts](followers-stayed-on-an-isolated-host.md).

**Symptom.** A gateway reached the leader, and only one resolver, which was cut off. Its followers got neither changes nor an error.

**Cause.** That fix took any response of the leader as proof that the stream was current.

**Fix.** The leader's response carries the head. An idle stream that is behind it counts as isolated if a resolver is silent.

**Rejected.** Refusing whenever the stream is behind the head. That would end follows while all resolvers work on one large change, although no other gateway has more.

**Cost.** With one resolver down, a follow fails after its timeout if the others are stalled for that long.

**Test.** `TestFollowFailsIfTheOnlyReachableResolverIsBehindTheLeader`.

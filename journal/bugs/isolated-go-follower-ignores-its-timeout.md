# A Go follower on an isolated host ignored its timeout

**Found by** an independent tester (a model) of recent fixes.

**Symptom.** On a host that is cut off while the others publish, `watch --to 2 --timeout 2s` printed neither position 2 nor an error.

**Cause.** The timeout restarted while a node lacked only the leader and some resolver, because [followers must outlast](followers-ended-without-a-leader.md) an outage of those nodes.

**Wrong guess.** That the host cannot tell a partition from that outage. The log servers can.

**First fix.** The timeout restarted only while two members of every shard reported that their heartbeats were not acknowledged. Another tester found two faults in that:

- A log server needs 2 s for each 50 members to notice. From about 500 members, followers failed in the outage even with the default timeout.
- Log servers without the sequencers still get changes published, through the aggregators and resolvers. A follower beside them still waited.

**Fix.** The timeout restarts only while two members of every shard respond, and the new call `ProbeLeader` succeeds on none of them. That call follows the path of a tail to the leader, and takes at most 1 s at any size.
HTTP followers have the same condition. They needed only responses from the first shard, so they also waited on a host that reached the log servers but not the leader.

**Rejected.** Failing every bounded follow in the outage: an unbounded one would still wait silently, and a bounded one that outlasts the outage would fail.

**Cost.** While a resolver or indexer is down and there is no leader, an idle follow also fails after its timeout if a shard has lost two members.
In that state, each node with followers asks every log server twice in about 3 s, and those connect to the resolvers. Changes that were durable before a partition can still be published behind it while the follower waits.

**Tests.** `TestFollowerOutlastsAnOutageInALargeCluster`, `TestFollowerFailsWithoutAQuorumOfEveryShard`, `TestFollowerFailsWhileLogServersReachTheLeaderOnlyThroughAResolver` and `TestGoFollowerFailsWhileOtherNodesCanPublish`. The last replaces an expected failure that killed the nodes, which is the outage that `TestGoFollowerOutlastsAnOutageOfTheSequencersAndAResolver` must outlast.

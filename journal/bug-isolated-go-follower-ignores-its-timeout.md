# A Go follower on an isolated host ignored its timeout

**Found by** an independent tester (a model) of recent fixes.

**Symptom.** On a host that is cut off while the others publish, `watch --to 2 --timeout 2s` printed neither position 2 nor an error.

**Cause.** The timeout restarted while a node lacked only the leader and some resolver, because [followers must outlast](bug-followers-ended-without-a-leader.md) an outage of those nodes.

**Wrong guess.** That the host cannot tell a partition from that outage. The log servers can: each already reports whether a majority of the voters acknowledges its heartbeats.

**Fix.** The timeout restarts only while two members of every shard report that they lack that majority. The other side of a partition then has no shard that can acknowledge a change.
HTTP followers have the same condition. They needed only responses from the first shard, so they also waited on a host that reached the log servers but not the leader.

**Rejected.** Failing every bounded follow in the outage: an unbounded one would still wait silently, and a bounded one that outlasts the outage would fail.

**Cost.** While a resolver or indexer is down and there is no leader, an idle follow also fails after its timeout if a shard has lost two members, or if most sequencers run but cannot elect one.
In that state, each node with followers asks every log server about once a second. Changes that were durable before a partition can still be published behind it while the follower waits.

**Tests.** `TestGoFollowerFailsWhileOtherNodesCanPublish`. It replaces an expected failure that killed the nodes, which is the outage that `TestGoFollowerOutlastsAnOutageOfTheSequencersAndAResolver` must outlast.

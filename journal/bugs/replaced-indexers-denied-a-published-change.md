# Replaced indexers denied a published change

**Found by** an independent tester (a model) of repair.

**Symptom.** A partition cut off both indexers and a gateway while a save had no position. Spares took over, and another gateway returned `applied`. The first then returned `durable`, for as long as the partition lasted.

**Cause.** Without a leader, the [denials of every indexer](query-ignored-a-removed-indexer.md) of the gateway's view were the proof. Nothing on that side of the partition showed that the view was outdated.

**Fix.** The proof needs a response from a set of nodes that meets every set which can replace the indexers. The sequencers cannot be that set, because the query must work while they are down.

- A query without a leader also needs two log servers of any one shard, whose views have no later indexer or resolver. It asks one shard in each round.
- If no indexer runs, repair replaces an indexer or a resolver only while at most one server of each shard is silent. The status names that wait.

**Rejected.**

| Option | Why not |
| --- | --- |
| Ask the spares of the view | One dead spare would make every such query unavailable, and an added indexer is in no old view. |
| Ask all replicas of the record | The query does not know the shard, and one dead log server would make it unavailable. |
| Let a denial expire some time after the last leader | It would end the queries in every long outage of the sequencers. |

**Cost.** Three more messages for each round of such a query. It is `unavailable` if the sequencers and two members of every shard are down.
With all indexers and two members of a shard down, spare indexers wait for an operator.

**Not covered.** Two log servers of one shard are cut off with all indexers and the gateway, and an operator adds indexers, or those log servers are removed first.

**Tests.** `TestReplacedIndexersCannotDenyAPublishedChange` in the simulator, with a mutant, `TestDenialsCountOnlyIfTwoLogServersKnowNoLaterIndexer`, and `TestIndexersAreNotReplacedWhileAQuorumOfAShardIsCutOffWithThem`.

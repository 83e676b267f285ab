// Package reconcile changes the view: membership, drains, replacements, groups, resolvers and the cluster version.
//
// docs/internals/repair.md has the proofs that end a drain, and the order of repairs. Heartbeats decide only whether
// the start of a drain is refused. Proofs are gathered in rounds with a nonce, and a new leader starts a new round.
//
// A forced removal of a log server takes one view. Unless the operator accepts a loss, the leader first recovers the
// open segments that the server may have acknowledged. It then sends VerifyRecords to the running servers, and refuses
// the removal if no server can read some committed record.
//
// # Limits of repair
//
//   - A shard needs one running member, from which the spares copy.
//   - Without a spare, only indexers are drained, because the other groups can take their slots. After the loss of a
//     zone those are too loaded, so only groups that are all down are drained.
//   - A few shards and groups are copied at a time. A shard with one survivor, and a group with none, do not wait.
//   - A healthy node moves only to a spare that has stayed healthy. That delay doubles with each failure of the spare,
//     so a node that flaps receives a bounded number of copies.
//   - A shard is retired only if half of the shards are healthy.
//   - Drains, moves of slots, retirements and rejoins wait for copyGuard. The waiting drains count toward
//     cluster.MaxShardDrainCount, so during an outage of the archive a shard gets at most that many new members.
//
// # Groups and resolvers
//
// The leader repeats the pure function View.PlanGroups. Each step takes two views with a proof between them. Slots are
// listed in IncomingSlots before they change their owner, an indexer in Joining before it is a member, and a resolver
// as a spare before indexers read its feed.
//
// Two rules let all indexers and resolvers be replaced at once. When every resolver is down or cut off, the newest
// running indexer that reaches every shard becomes a substitute resolver. When a group's indexers are all down and one
// is draining, its slots move to the groups that have a running indexer.
package reconcile

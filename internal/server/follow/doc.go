// Package follow serves followers. While a node has any, it takes one stream of compressed pages from
// the first gateway or the resolvers, keeps the recent ones, and passes the same bytes to each follower.
//
// The first gateway is the one with the lowest ID. Another gateway asks a resolver only if all gateways with lower IDs
// are down or slow. Indexers run this code too, for an outage of every gateway.
//
// A follower with a filter gets only its matches. One behind the window gets pages that are fetched for it.
//
// A node whose stream is idle is isolated if a resolver is silent, and the leader is silent or has a later position. It
// then refuses the followers at its head. If the leader is silent, the node first asks the log servers with
// ProbeLeader. If no shard reaches a leader either, nothing is being published behind a partition, and followers may
// keep waiting.
//
// Each page reports the gateway's load. A follower occasionally asks another gateway for its load, and moves there if
// that is clearly lower.
package follow

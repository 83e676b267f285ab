// Package resolver is the resolver role. It puts the changes in the order of the cuts, applies the conflict rule,
// appends the result to its history, and sends that to the indexers. It serves no client.
//
// docs/internals/resolver.md is an overview.
//
// # Restarts
//
// A restart loads the snapshot, verifies its files against the tree digest, and resolves the later blocks again. The
// resolver is not ready until it has reached the first head that a sequencer reports. It handles faults as follows:
//
//   - If the snapshot is damaged, it resolves its whole history again. If part of that is evicted, it discards
//     everything.
//   - If a chunk is damaged, or the history contradicts its hashes, the cuts or a checkpoint, it discards everything.
//   - If a majority of the resolvers agrees on other hashes, it discards everything. Without such a majority it keeps
//     serving and reports the difference, and no peer copies either history.
//   - If it is far behind or stalled, it resolves a peer's blocks. It uses the checkpoint if it is empty, needs a
//     trimmed cut, or lacks a header.
//
// It evicts a chunk only if both a committed checkpoint and its own snapshot cover it, so a restart needs no archive.
//
// # Changes without a running hash
//
// Changes from before cluster version 3 have no running hash, so their replicas may differ. The view's anchor is the
// history hash at the last such change, which the leader commits once a majority of the resolvers reports it.
//
// A resolver whose history ends before the anchor serves nothing. One that reaches the anchor with another hash serves
// nothing either, and discards its history once a peer has the anchor's. For such a change after the anchor, it copies
// a peer that is ahead. Otherwise it compares the change's replicas, and stops if they differ.
//
// # The history resolver
//
// Of four or more resolver nodes, the last serves followers and reads of many positions. It is every indexer's last
// choice for the feed.
package resolver

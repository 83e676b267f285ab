// Package feed is the I/O-free state machine that keeps an indexer's slots and outcomes current.
//
// The live stream starts at a resolver's head, so outcomes never wait for a slot. A slot
// that is behind is copied from a peer or fed by the catch-up stream, and joins the live
// stream when both are at the same head. Each slot gets each position exactly once, and
// only from a resolver that agrees on the hashes before it.
//
// Each indexer probes every resolver. A stream leaves its source only when the connection breaks, or for a resolver
// that has had the missing positions for some time (journal/feed-failover.md). It later returns to its preferred
// resolver. Outcomes never wait for the disk: when too many rows are queued, the slots leave the live stream and catch
// up later.
//
// A slot that is empty, damaged or far behind starts from the last checkpoint, or else from a peer's copy. If a
// resolver has other hashes than a slot, the indexer uses one that agrees with the slot, or waits. Only if a majority
// of the resolvers agrees on other hashes is the slot emptied and rebuilt.
package feed

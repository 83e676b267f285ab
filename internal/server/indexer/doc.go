// Package indexer is the indexer role. It keeps its group's slots current from
// the resolvers' feed, serves reads from them, and sends outcomes to clients.
//
// docs/internals/indexer.md is an overview.
//
// A read tries the local tables and the logs first. If it needs evicted rows or trimmed content, it runs again with the
// archive, outside the admission's permits. It fails as "unavailable" if the archive fails.
//
// For a slot that it does not hold, an indexer returns its view if that is newer than the client's, and "unavailable"
// otherwise. It returns "position_not_published" only with the leader's confirmation. An indexer that lags refuses a
// read at "latest" while the caller has another member to ask.
//
// After a start, empty slots wait until a sequencer has named the last checkpoint. A slot that starts from a checkpoint
// serves at once, but counts for a move only once it has downloaded its current rows.
package indexer

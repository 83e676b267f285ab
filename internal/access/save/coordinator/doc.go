// Package coordinator holds the rules above the writer: opens, saves at an explicit sequence, lookups of changes, and a
// gateway's forwarding, takeover and eviction of logs. docs/internals/writer.md is an overview.
//
// A Machine has no I/O, clock or goroutine: its owner passes in calls, messages and the time, calls Tick by
// GetDeadline, and takes events after each.
//
// A healthy save goes straight to its writer. Any other call waits for one condition, with a timer and a nonce that its
// queries carry. When the wait ends, the call derives its next step from the present state. Two changes are the same if
// their request digests are equal and the stored header's epoch is not above the save's.
//
// # Looking up a change
//
// Queries, retries of old sequences and fenced writers share one search. Each source proves something different:
//
//   - The local writer or an indexer (QueryChange) proves the change. An indexer also has its outcome.
//   - The leader (QueryLog, which is linearizable) proves that the sequence is cut, inside a closed segment, or outside
//     every segment.
//   - The replicas of a closed segment (QueryRecord) give the digest and the epoch.
//   - The replicas of an open segment (QueryTail) prove absence, if two have the segment's boot ID and lack the record.
//     Holding it proves nothing, because a roll can still drop it.
//   - The gateways (QueryChange) prove that it is durable, from their own writers or from a Go client's
//     AnnounceDurable.
//
// A query reports "durable" only if the change is known to be unpublished. Either the leader says that the sequence is
// not cut, or every indexer lacks the change at a head that the leader has confirmed since that indexer's start and
// since the last change of the indexers. An indexer without such a head announces its boot ID to the gateways, which
// accept its denials for the changes that they append afterwards. Two log servers of one shard must also know of no
// later indexers, because spares may have replaced those of the view behind a partition.
//
// # Gateways
//
// A gateway writes the logs that it opened or took over. For any other save, it asks the leader for the owner. While
// the sequencers are down, the owner names itself in a WriterHint. The gateway forwards the encoded record to that
// writer generation, in one hop. "sequence_gap" and "overloaded" become "unavailable" if the same generation may still
// get an earlier copy.
//
// An owner has failed if it is silent, its connection breaks, or it is cut off from a role that this gateway reaches.
// The gateway then takes the log over in the same epoch. A slow takeover sends WriterHint to the other gateways, so
// that a former owner that still runs releases its segment.
package coordinator

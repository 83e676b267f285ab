// Package protocol defines the messages that nodes and clients exchange.
//
// Messages may be lost, delayed, duplicated and reordered, so every state
// machine retransmits from its Tick. A message is immutable once sent.
//
// # Frames
//
// A stream is "GET /internal/stream", upgraded to the protocol "cutlog/2". Each frame is a 32-bit little-endian length,
// a message tag of one byte, and the fields that the message's Code method lists. A malformed, unknown or forbidden
// frame closes the connection. A call travels in CallRequest, CallProgress, CallResponse and CancelCall.
//
// # Message rates
//
// docs/internals/messages.md lists the main messages. The cluster has N nodes, among them S sequencers, L log servers,
// M aggregators (at least 2), I indexers and R resolvers. The control stride is k = ⌈N / 50⌉, and a round lasts T = 0.4
// ms × max(L / M, I / min(R − 1, 3)), up to 6 ms. An interval below 1 ms is 0, so a small cluster has no rounds.
//
// The least intervals of the ordering path are:
//
//   - ReportTails: max(T / 2, 0.4 ms × L / M). A save causes 6 tails, and 3 headers to the primary aggregator.
//   - ReportDurable: max(min(T / 2, 1 ms), 0.4 ms × M). A save causes 2 tails and 1 header for each resolver.
//     A report also waits up to 3 ms for the aggregator's other busy shards.
//   - Cuts and Feed: T. There is one RequestCut for each report with a new header.
//
// A log server that relays appends sends each peer one or two RelayBatch for each flush.
//
// These are also periodic:
//
//   - HistoryVerdict replaces the leader's AcknowledgeHeartbeat, and follows each heartbeat after a commit.
//   - The Raft leader sends each follower a heartbeat every 20 ms, and gets a ReportReach every 200 ms.
//   - While an indexer is busy, each member of its group sends the others ReportLoad every 200 ms.
//   - A resolver sends FeedStatus every 100 ms on an idle stream.
//   - Each node but the sequencers probes one of its dependencies with "HEAD /healthz" every 200 ms, and each one at
//     most every 1 s × k.
//
// These repeat only during a fault:
//
//   - UpdateView goes from each voter to each silent node every 1 s × k. A node without acknowledgements polls each
//     sequencer every 2 s × k.
//   - ReportFailure goes from a node that holds another history, or cannot start, to each sequencer every 2 s × k.
//   - UpdateUndecodableFiles goes from an indexer to each sequencer every 1 s, while a file of its slots does not
//     decode.
//   - ReportTails repeats an uncut tail every 100 ms × k, for at most 4,096 segments in the whole cluster. After a
//     second it also goes to the resolvers.
//   - Each resolver repeats at most 256 tails of RequestCut in 40 ms, and sends at most 1,000 FetchHeaders a second.
//   - WatchHeaders asks a standby for the headers of a silent aggregator, at most 10 times a second for each pair.
//   - PeerTails goes to the other members of a shard every 300 ms, while one may lack a record.
package protocol

// Package writer appends records to agents' logs and watches their outcomes. docs/internals/writer.md is an overview.
//
// A Client is the state machine for all the logs of one process or connection set. It has no I/O, clock or goroutine:
// the caller passes in messages and the time, calls Tick by GetDeadline, and takes events after every call.
//
// # Resending
//
// Elapsed time alone resends nothing (journal/late-is-not-dead.md). The writer sends QueryAppend behind its oldest late
// record, on the same connection. The replica acknowledges the record, refuses it, or says that it is being flushed or
// is missing. ReceiveProgress restarts the timeouts while a large record is still arriving.
//
// # Append relays
//
// A log uses a relay while its last acknowledgement has OffersRelay. A record goes directly instead if it is large, if a
// replica is paused or lacks earlier records, or until queried records are durable. At most once a second, one also
// goes directly to register the grant on a new or long silent connection, which carries that replica's refusals.
//
// # Rolling
//
// A roll is irreversible and needs a leader, so the writer first asks with ProbeRoll unless its quorum is gone for
// good:
//
//   - If two replicas refuse the segment, or acknowledge different running hashes, it rolls at once.
//   - If the view removes a replica, it rolls at the next acknowledgement, and does not count that one.
//   - If one replica refuses or lags, it probes occasionally while saves continue.
//   - If the replicas that a record needs are disconnected, silent, or much slower than the third, it probes at once.
//   - If all three are late but respond, it waits.
//
// The leader advises a roll if a new segment would have more usable replicas. Each roll without an acknowledgement
// since the last one lengthens the timeouts (journal/roll-policy.md).
//
// # Finding the leader
//
// When the presumed leader is silent, the client sends a copy of one request to each sequencer in turn, however many
// logs wait. It repeats all requests only when a response names another leader. A Go client sends them through a relay,
// the indexer that delivers the agent's outcomes, so the sequencers compute no handshake. It connects directly if no
// relay works. Gateways always connect directly.
//
// # Outcomes
//
// Each log is subscribed on the member of its receipts' group that a hash of the agent's name selects. If a durable
// record has no outcome in time, the client compares the members with QueryOutcomes. It moves the subscription if the
// connection breaks, or if another member is clearly faster or further. If the whole group is stalled, it compares
// other groups too. The former subscription lasts until the new indexer sends an outcome.
//
// An outcome is reported after the record's acknowledgement, and only if its segment is not a later writer's. A forced
// removal can close a segment before an acknowledged record, so a log with a late outcome and a removed replica rolls.
// If a later segment then has an acknowledged sequence, the log is abandoned, and lookups decide which of its saves are
// lost.
package writer

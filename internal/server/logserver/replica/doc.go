// Package replica is the log server's state machine. It has no I/O, clock or goroutine. docs/internals/logserver.md is
// an overview.
//
// A replica refuses an append as overloaded, restarted, sealed, disk full, stopping or invalid. Only overloaded is
// temporary. Config.Limits has the limits, which the simulator shrinks.
//
// # Running hashes
//
// Only a replica that takes a record from the writer, or from its relay, computes its running hash. The hash is stored and copied with
// the record, together with the one before it.
//
//   - A pulled record must continue the replica's last hash, so a disk holds one chain of records.
//   - A replica that is sealed, or not in the segment's boot, pulls only a prefix that is committed, that a recovery
//     has chosen, or that two peers announce. Otherwise it could agree first with one peer and then with the other.
//   - Records are overwritten only to match a committed hash. After a mismatch, the replica pulls the segment again
//     from the last prefix that matched.
//   - A pull, header fetch or lookup names an anchor: a later sequence and its hash. A replica with other records
//     responds as if it had none, even before it knows of the mismatch.
//   - If a header fetch's anchor lies past the segment's end or contradicts its hash, and the replica lacks it, the end
//     is the anchor. A writer may close below a durable tail, and records past an end are never copied.
//   - A replica that cannot read its hash at the cut copies the segment again. It then counts as restarted, because it
//     has dropped records that it may have acknowledged.
//   - Responses to seals and to RequestProof wait for the flush and for the comparison with the cut, so they count only
//     the right records.
//
// # Backfill
//
// After each start, the server pages through its shard's segments and compares each with its disk. Only the leader,
// after a linearizable read, can confirm the last page. The server reports itself as degraded until then, and until
// every segment that does not name its boot is closed and copied. A segment leaves memory when it is closed, cut, held
// and behind the paging cursor. A segment behind the cursor that is not in memory is therefore closed.
//
// # Damage
//
// A damaged record is reported as unknown, never as absent, and is pulled from a peer. A sequence that is missing below
// a held one counts as damaged. While a record above the cut is damaged, the server reports only the tail below it and
// does not respond to a seal. If both peers lack the record too, it responds with that shorter tail and no boot ID,
// which cannot shorten a log by itself.
//
// # Trimming
//
// A record at or below its segment's floor is covered by a checkpoint. The server never deletes a record because its
// segment is not listed.
//
//   - A covered record that is missing or damaged reads as trimmed. Nobody repairs or copies it.
//   - A replica whose tail is below the floor continues from the floor's hash. Seals, gap fill and proofs count the
//     covered records as held.
//   - A pull or header fetch gets covered records only if their links reach the anchor or the record after the floor. A
//     replica that skipped to a floor may hold other records below it.
//   - After a collection, the server deletes or rewrites every file with covered records, and then reports the
//     generation.
//
// # Draining
//
// A draining server stays a peer of the shard's members, so they can pull from it. It copies no segment that was opened
// after its drain began. A member responds to RequestProof with its paging cursor, and the count of requested segments
// that are open, unchecked, short of their end or damaged. A lost segment counts only through its cut.
package replica

// Package state is the sequencers' replicated state, its commands and its rows. The state is a deterministic
// function of the Raft log: only Apply changes it, and the controllers read it.
//
// # Rows
//
// The rows are in the key-value store of package raftstore. They change atomically with the applied index, and a Raft
// snapshot carries all of them. Integers in keys are 8 bytes, big-endian. In values they are unsigned varints, and
// strings and lists start with a varint length. Each item below gives a key and its value.
//
//   - "f": the format version, 4. It covers rows and commands. Versions 1 to 3 are read too, and any other is refused.
//     The bootstrap writes it, and so does the first command after an upgrade.
//   - "v": the view, in the format of package cluster.
//   - "n": last cut, last position, last log ID, last segment ID, stored cut.
//   - "c", cut number: 0, number, first position, and the entries in position order. An entry is log, segment, shard,
//     first sequence, count, the agent name if the first sequence is 1, and the running hash at the last record.
//   - "l", log ID: a resident log. It has ID, agent, epoch, generation, owner, gateway, the earlier segments that are
//     not fully cut, and the last segment. Each segment is followed by its writer ID.
//   - "k", eviction number: an evicted log, and the number of restores before its eviction.
//   - "i", agent: the number of the agent's "k" row.
//   - "g": the number of evictions, and the number of restores from copies.
//   - "s", shard, segment ID: agent, ID, log, shard, first sequence, three (node, boot ID), cut, flags (1 closed, 2
//     hashes follow, 4 frozen, 8 lost), end, and the running hashes at the cut and at the end. It is written when the
//     segment is opened, flagged and fully cut.
//   - "h", shard: the shard's highest segment ID.
//   - "e", term ID: the number of commands at the end of that term. The count starts at the first command 10 and omits
//     command 11. The pair of term ID and count is a commit point.
//   - "x": the text that describes lost commits, without a length. Command 11 writes it, and command 12 deletes it.
//   - "t", name: a tag's position.
//   - "u": the rules that suspend agents, oldest first, as a list of (pattern, whether it suspends).
//   - "r", index: ordinal, request ID, error code and message of one of the last 4,096 tag or view requests.
//   - "a": the begun attempt and the committed checkpoint, each followed by its restore points and the last segment ID
//     at its position; whether nothing has changed since the last attempt began; the damage, as in command 19; the last
//     attempt's number; the last trimmed cut and its last position; the checkpoint of the last trim. The begun attempt
//     is prepared if it has a marker number. docs/formats/archive.md defines a checkpoint and restore points.
//   - "d": the archive's outage, as in command 51, and the number of the committed checkpoint at that command.
//   - "p": the finished purges, as in command 53. Command 12 deletes it.
//   - "b": the clock of ages in milliseconds, and a list of samples of (position, clock).
//   - "o", attempt, shard: the floors, as a list of (segment, cut, running hash) of the live segments, ordered by ID.
//     It is written for the begun attempt, and kept while that is the committed checkpoint.
//
// The "c" rows define the order. Apart from a restore, only command 17 deletes "c" and "s" rows, and only those that
// the committed checkpoint covers. It keeps the cuts after the stored cut, and each shard's newest segment. After a
// restore from the archive, a log's last segment is a closed one with only a cut and an end.
//
// Rows of version 1 are never converted. They have no hashes, which then count as 0. A cut of that version starts with
// its number instead of 0.
//
// A log has either an "l" row or a "k" row. Commands 3 and 4 load an evicted log and delete its "k" and "i" rows. Each
// restore since its eviction then adds 1,000,000 to its epoch and generation, and clears its owner.
//
// A cut does not rewrite the "l" rows of the logs that it advances. A log's row is rewritten when another field
// changes, or when its progress is 16,384 cuts or 1,048,576 positions old. The stored cut is a cut that all log rows
// reflect. A restart loads the log rows and replays the cuts after that one.
//
// # Commands
//
// A Raft entry is one command: a kind, and then its fields.
//
//   - 1, do nothing. It accompanies a change of the Raft membership, and has no fields.
//   - 2, cut: list of (segment, tail).
//   - 3, acquire a log: agent, writer, gateway, epoch, generation.
//   - 4, open a segment: agent, writer, previous segment, its end, shard, three (node, boot ID).
//   - 5, release a segment: agent, writer, segment, end.
//   - 6, close a recovered segment: segment, end.
//   - 7, set the view if its version is the next: request ID, view.
//   - 8 and 9, put and delete a tag: request ID, name, position.
//   - 10, begin a leader's term: a random term ID of 8 bytes.
//   - 11, record lost commits: text.
//   - 12, begin a restored history: view, last segment ID to skip, whether to drop the changes without a position, list
//     of (segment, last stored record) before which the cuts must end.
//   - 13, freeze a segment for a partial recovery: segment.
//   - 14, mark a closed segment as lost: segment.
//   - 15, begin an attempt at a checkpoint, unless one is prepared. It has no fields.
//   - 16, commit a checkpoint that has its marker, if it is the prepared one: checkpoint.
//   - 17, trim: the last cut to delete or 0, its last position, list of (shard, segment).
//   - 18, prepare a checkpoint, if its attempt is the begun one: checkpoint, restore points.
//   - 19, record the archive's damage: a description if the last checkpoint has any, whether it is accepted, whether a
//     restore's copy is pending, the damaged checkpoints' numbers, the corrupt files.
//   - 27, advance the clock of ages: elapsed milliseconds, the head's position.
//   - 31, evict the logs that have no live segment: list of agents.
//   - 39, add a suspension rule: request ID, pattern, whether it suspends. A suspension also ends the epochs of the
//     resident logs that match.
//   - 43, accept the archive's damage, if it still has that description: request ID, description.
//   - 47, begin an attempt at an earlier cut, if that follows the committed checkpoint's: cut, its last position, the
//     last covered segment ID, list of (shard, segment, tail, running hash) for those that were live then.
//   - 51, set the archive's outage if its version is the next: request ID, version, whether it is active, whether an
//     operator has accepted it.
//   - 53, record the purges whose content is deleted from the archive: list of (generation, first position).
//
// Kinds 2, 4, 5 and 6 have 64 added if running hashes follow their fields: one for each tail, or one for the end.
//
// Kinds 3 and 4 have 128 added if the leader's lookup of the agent precedes their fields. The lookup is 1, the number
// of evictions, the number of the "k" row or 0, and then either 1 and that row, or 0. It spares each sequencer a disk
// read. If the number of evictions has changed since, each sequencer reads the rows itself.
//
// # In the archive
//
// A checkpoint's sequencer state names no node or shard. After the archive's format version, it has:
//
//  1. the fields of the "n" and "g" rows;
//  2. the logs that are resident or were evicted after the checkpoint, each as (ID, agent, epoch, generation, last
//     sequence with a position);
//  3. the tags, as (name, position);
//  4. the revoked token IDs;
//  5. the retention, as in the view;
//  6. the "b" and "u" rows.
//
// The other logs are in files of evicted logs. Each file covers a range of eviction numbers. For each "k" row in it,
// the file lists the log as above, the eviction number and the number of restores. A later file overrides an earlier
// one, and the state overrides all.
package state

// Package raftstore holds a sequencer's Raft log, and the rows that result from a prefix of it.
//
// # Format
//
// The state is in "raft/" below the node's data directory. Integers are unsigned varints unless a size is given.
//
//   - "log-NNNNNNNN": the Raft log, in order of the number.
//   - "store-NNNNNNNN/": the applied state, in a Pebble database without a write-ahead log. The number is its
//     generation.
//   - "DAMAGED": present if the running process found a wrong checksum, or found that flushed frames had left the
//     directory.
//   - "READ_ERROR": present after a read failed with an error of the device or the file system, such as EIO. The next
//     start reads the whole state.
//
// The next start renames a damaged directory to "raft.damaged-NNNNNNNN", and one whose log lacks a committed restore to
// "raft.discarded-NNNNNNNN". Nothing reads or deletes them afterwards.
//
// In the store, the key "\x00applied" holds the term and index of the last applied entry, and the membership. Every
// batch rewrites it. Package state defines all other keys.
//
// # Log files
//
// A file is filled with 4 MiB of zeros before use, and its last frame may extend it. Each start replaces the last file
// with a flushed copy of what it has read, and begins a new file. One flush writes one frame:
//
//	bytes  field
//	4      "cRft"
//	4      CRC-32C of the rest of the frame, little-endian
//	4      length of the records, little-endian
//	1      format version, 1; any other is refused, and the directory is left as it is
//	8      sequence, little-endian, dense across files
//	       records
//
// A record has these fields:
//
//   - Term, vote and commit: Raft's hard state.
//   - Generation: the store that belongs to the log.
//   - Snapshot term and index: unless they are 0, the log is discarded and restarts after this entry.
//   - Count and entries: they replace the log from their first index on. Each is term, index, raftpb.EntryType, length
//     and data.
//
// A normal entry's data is a command of package state, or empty at the start of a term. A membership entry's data is a
// raftpb.ConfChange. Its context is the resulting membership and a length-prefixed command. A membership is an index (0
// in an entry), the voters and the learners. Each list is a count and node IDs.
//
// # Damage
//
// An invalid frame with no valid frame after it is a torn write, and is ignored. These count as damage:
//
//   - an invalid frame before a valid one, or a gap in the sequences;
//   - a store that does not open, has a wrong checksum, or whose last applied entry is not in the log;
//   - a read error that repeats.
//
// A frame counts as flushed only if its file is still in the directory and has the previous frame. Every 2 s, the
// sequencer also checks its other log files and its store's files. It exits if one was deleted, replaced or truncated.
package raftstore

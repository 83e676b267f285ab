// Package store is a resolver's disk: the history in chunks, and a snapshot of the live state.
//
// Append only adds a block to a bounded queue, where it is readable at once, and a background writer
// moves the queue to the last chunk. So no stall of the disk reaches an outcome until the queue is
// full. Everything here is recomputable, so only a full chunk and a snapshot are flushed. A crash
// leaves the exact history through some earlier position.
//
// # Files
//
// The files are in "resolver/" in the data directory of a resolver, or of an indexer that resolves. They can be
// recomputed from the archive, a peer or the logs, so the directory of a stopped node may be deleted.
//
// The format version is 3. Version 2 is read too. So is version 1, except for its snapshot, and its records have no
// running hash. A node that finds any other version stops, and changes nothing.
//
//   - "POSITION.chunk": the history from that position (20 digits) on. A chunk ends at 64 MiB or 1/64 of the disk, at
//     each restart, and for a collection.
//   - "POSITION.index": the offsets of a chunk's blocks. Every chunk but the last has one.
//   - "snapshot": the live state at one position. Package rule defines its payloads.
//   - "ID.logs": the pages of idle logs, which package logtable defines. The ID is random. A file that neither the
//     snapshot nor the running resolver uses is deleted.
//   - "base": one frame with the head before the first chunk, and the cut of the next position or an earlier one.
//     Without this file, the chunks start at position 1.
//   - "*.tmp": unfinished, and deleted at the next start.
//
// If the cluster was bootstrapped before cluster version 3, a restore from copies renames the directory to
// "resolver.retained/". The rebuild takes from it the headers of changes without a running hash. It is deleted once the
// new history is as long and is flushed, or if the disk is full, or if a majority outvotes the resolver.
//
// # Frames
//
// Integers are unsigned varints, or little-endian if they have a fixed width. Strings and lists start with their
// length. A head is a position, its history hash (32 bytes) and its tree digest (32 bytes).
//
// Every file but "ID.logs" is a sequence of frames. The first payload is "cutlog resolver", a zero byte, and the
// version in one byte.
//
//	bytes   field
//	4       length of the payload
//	4       CRC-32C of the length and the payload
//	length  payload
//
// In a chunk, each further frame is a block of package block. A chunk and its index are flushed before the next chunk
// is created. The last chunk ends before its first frame that is incomplete, fails its checksum or does not continue
// the positions. Nothing is ever written after such a frame. On Linux, a start reads the last chunk from the disk, not
// from the page cache. If that chunk is deleted, replaced or truncated while it is written, the history is rebuilt.
//
// In an index, one frame holds a list of spans. A span is up to 32 KiB of blocks, or one larger block. Its fields are
// its last position, and the offset in the chunk at which it ends. If an index is missing or damaged, its chunk is
// scanned instead.
//
// The history is flushed through a snapshot's position before the snapshot gets its name.
package store

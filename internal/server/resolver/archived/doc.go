// Package archived writes and reads the resolvers' files in the archive.
//
// A job uploads the new history, and merges the last files while they are small. It also uploads the local snapshot
// once the archived history since the previous one is as large. The archived snapshot is never after the checkpoint's
// position, and the history after it is never collected.
//
// # Format
//
// Each item below gives a kind of catalog entry and its file.
//
//   - History: up to 512 pages, and then their index. The entry's record count is the number of pages. A page is a zstd
//     frame with a checksum, and holds a list of about 128 KiB of blocks. The index has each page's last position and
//     end offset (8 bytes each), the version 1 (one byte), and the XXH64 of those bytes. These integers are
//     little-endian. An entry without pages is a gap: its positions are lost, and the snapshot is not before its end.
//   - ResolverSnapshot: a snapshot file of package store. Its last frame is replaced by one with the number of pages of
//     logs, and one for each page.
//   - RetainedHeads: the archive's version (one byte), and a list of the heads at the collected tagged positions and
//     before the oldest position. It omits those in a gap.
package archived

// Package slotstore stores the rows and the content of an indexer's slots. All of it can be recomputed: rows from the
// feed, content from the logs, and both from a checkpoint.
//
// Slots that advance together form a partition, and share its memory tables and immutable tables. New slots are divided
// into about 16 partitions. A partition can lose slots or split, but never gains a slot. After a split, both parts name
// the same tables. A table is rewritten when a quarter of its slots have left.
//
// There is no write-ahead log. Memory tables are written every 30 s, or earlier when memory is short. After a crash, a
// slot is exact at the head in the manifest, and the feed continues from there.
//
// # Files
//
//   - "MANIFEST": each partition's slots, head and tables. It is replaced by a rename, after the tables that it names
//     are durable.
//   - "NNNNNNNN.sst": one table. A start deletes those that the manifest does not name. Each start skips a random count
//     of numbers, so no copy of the directory has another table under the same name.
//
// The format version is 2, or 3 while a partition depends on the archive. A manifest with a correct checksum and a
// later version stops the indexer, and nothing is deleted. Slots of version 1 are deleted and rebuilt. The indexer also
// deletes the directory "index" of earlier releases.
//
// # Manifest
//
// Integers are unsigned varints, unless a size is given. Package cluster defines a set of slots.
//
//	version (1 byte) | partition count | partitions | XXH64 of the preceding bytes (8, little-endian)
//	partition: slots | position | history hash (32) | tree digest (32) | table count | tables, oldest first
//	table: kind | slots | first position | through position | file number | size | record count | removal count | XXH64 of the file
//
// In version 3, the partitions are followed by each partition's base and the generation of its last purge. The layers
// through the base are only in the archive. So is the tree at the base, until the partition has a row snapshot.
//
// The kinds of table are:
//
//   - 0, row layer: all rows from its first position to its through position. A partition's layers do not overlap, and
//     together hold its history after the base.
//   - 1, row snapshot: the last row of each file, directory and agent that exists at its through position.
//   - 2, content layer: content that arrived, for any earlier position, until the head was its through position.
//   - 3, content snapshot: the chains of the files that exist at its through position.
//
// A snapshot is written when the layers since the last one have twice its bytes, and at least 2 MiB of rows or 8 MiB of
// content. After the first checkpoint, a 256th of the disk is enough. Rows also get one when at least 64 removals make
// up a quarter of the records from the last snapshot on. Small neighboring layers are merged, up to 8 MiB.
//
// # Tables
//
// A table is a Pebble sstable of format Pebblev6, with a CRC-32C for each block and for the footer. Rows are compressed
// with MinLZ. The key keeps a subtree together, and puts a path's newest record first:
//
//	space (1 byte) | path or agent | 0x00 | bitwise complement of the position (8, big-endian)
//
// The spaces are:
//
//   - "c": content.
//   - "d": creations and removals of directories.
//   - "f": applied puts, and applied deletions of existing files.
//   - "o": all other operations: those that lost, asserts, and deletions of absent files.
//   - "r": receipts.
//
// The values are:
//
//   - Every row has kind (1 put, 2 delete, 3 assert, 4 directory created, 5 directory removed, 6 receipt), status, log
//     and sequence.
//   - A put continues with mode, size, SHA-256 (32) and a locator: shard, segment, sequence, offset, length, encoding.
//     Unless the record's running hash is 0, the encoding has 64 added and that hash follows.
//   - A base delta continues with base version and base sequence.
//   - Content has base version, encoding, length and the stored bytes of docs/formats/content.md. Unless the encoding
//     is a delta, the count and the bytes of the deltas that it replaces follow the encoding. Encoding 16, without
//     bytes, is the tombstone of lost content, and 17 that of redacted content.
//
// In content, the base version is 0 for a whole file, and for a losing delta that names its base by sequence. Where a
// chain grew too long, the content is a whole copy although the row's locator names a delta. It counts the deltas back
// to the last whole file in the logs.
//
// The key after the records is the single byte 0xff. Its value is Pebble's Bloom filter, with 12 bits for each element.
// The elements are the keys up to the zero byte in a table of rows, and the whole keys in a table of content.
//
// A local table of rows ends with a summary. A table without one, from an earlier release or the archive, is scanned
// instead. The summary's keys are:
//
//   - 0xff 0x01. The value is a shift (1 byte), and a Bloom filter of the directories in "d" and "f". An element is 8
//     little-endian bytes: the XXH64 of a prefix such as "fa/b/" that some name has, or its complement if the name is
//     directly inside.
//   - 0xff 0x02, the position shifted right (8, big-endian), and the key of a row in "f". The value is a zero byte.
//     Only layers have these keys, which find the writes of a short range of positions.
//
// # Tables in the archive
//
// They have the same records and kinds, for at most 64 slots each, with these differences:
//
//   - A content layer has every put in its range that is not empty, including losers and files above 16 MiB. An applied
//     delta always names its base version.
//   - Snapshots lie at checkpoints, at least 8 MiB of layers apart unless many rows are removals. A content snapshot
//     omits files above 16 MiB, and waits until the tables have three times the bytes of the live files' last puts.
//   - Layers are merged up to 128 MiB, never across a snapshot, and only if their mean size is at most 16 MiB.
//   - A file may hold slots that its catalog entry no longer names. Readers skip them.
//
// An index of rows is a table of kind 10, which only the archive has. It lets the history of a path or an agent skip
// the layers without its rows. The narrowest indexes cover 2^22 aligned positions, and each further level covers 16 of
// the level below. An index divides its range into 16 parts. It has a record for each part and each name in "f", "o" or
// "r" with rows there. The key has the last position of those rows. The value is a zero byte and their first position.
// An index names no files, so it stays valid when layers are merged.
//
// Snapshots, merges and indexes are written in the background, so that they delay no checkpoint. The job that starts
// them adds a reservation to the catalog, which protects its attempt's objects from deletion. A later job adds their
// tables only if the committed catalog still has that reservation.
//
// # Eviction
//
// While less than half of the disk is free, the oldest tables before a snapshot are evicted, if a committed checkpoint
// covers that snapshot. For rows this raises the base. Without an archive, rows are never removed.
//
// Content is always a cache, and may use as much space as it leaves free. The tables before each partition's last
// content snapshot are evicted first, and never exceed 64 GiB. If the others exceed the budget, snapshots follow eight
// times as often, and those tables are evicted only at 1.5 times the budget. Stored content above 16 MiB is not cached.
//
// # Damage
//
// A table of rows is compared with the manifest's XXH64 before its first use after a start, and whenever its
// modification time changes. Every 2 s, the indexer checks that each table is still there. The result of damage depends
// on the file:
//
//   - For a table of content: It is evicted, and reads fetch from the logs.
//   - For a table of rows: Reads of the partition's slots fail as "unavailable" on this indexer, which acquires them
//     again.
//   - For the manifest: All slots are acquired again.
//   - For a table in the archive: The reads that need it fail as "unavailable".
//
// # Copies of slots
//
// Indexers exchange slots one partition at a time. Each is the length of a manifest (4 bytes, little-endian), a
// manifest with the requested slots of that partition, and the files of its tables in order. A copy has all local rows,
// the content from the last content snapshot on, and up to 256 MiB of older content. Both sides verify each file's
// XXH64. A copy is refused if its purge generation is below the one that the last checkpoint has collected.
//
// # Purges
//
// After a collection to position N, a partition keeps its rows from a snapshot at N − 1 on. Of the content through N,
// it keeps only whole copies of the files that exist at N. After a redaction it has no record of the redacted versions,
// and each delta on one is a whole copy or absent.
package slotstore

// Package contentcache is an on-disk cache of file content, shared between processes.
//
// It is a fixed number of shard files. Each holds a hash table and a ring buffer, so the cache is bounded without any
// eviction work, and an insertion creates no inode (journal/content-cache.md).
//
// Every hit is verified against its hash and is a private copy. Races between processes, crashes, I/O errors and damage
// therefore cause only misses, and the cache needs no file lock and no flush.
//
// # Format
//
// There are 16 sparse files, "content-v1-00" to "content-v1-15". The name carries the format version. An item's hash is
// the SHA-256 of the line "HISTORY_ID VERSION PATH". Its first byte, modulo 16, selects the file. Integers are
// big-endian. A file has three parts:
//
//  1. A header of 4 KiB starts with the ring's logical head, in 8 bytes.
//  2. A table takes 1/64 of the file. It has buckets of four entries, and hash bytes 16 to 23 select the bucket. An
//     entry is hash bytes 8 to 15, and the logical offset plus 1.
//  3. The rest is the ring. It has raw content, at its logical offset modulo the ring's size.
package contentcache

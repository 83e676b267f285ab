// Package logtable holds the last change of every log: the recently used ones in memory, and the others in pages on disk.
//
// A page that cannot be read ends all publishing, and the resolver then rebuilds. After a failed write, the logs stay
// in memory.
//
// # Format
//
// A log is its agent, its last sequence, that sequence's position, and flags: 1 if it applied, and 2 if its activity
// follows. The activity is the bytes put, the number of conflicts, the last change's time in milliseconds, and the
// numbers of changes in that time's period of 10 s and in the one before.
//
// Page N has the 64 logs from ID 64 × N on. Its length is 0 if it was never written. A log in memory overrides its
// page. A changed page is appended and flushed, and no byte that a snapshot names is written again. When half of the
// file is obsolete, the pages are copied to a new one.
package logtable

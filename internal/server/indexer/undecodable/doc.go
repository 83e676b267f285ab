// Package undecodable stores the list of versions that do not decode, on an indexer and, as a copy, on each sequencer.
//
// # Format
//
// The file "undecodable-v1" is in the node's data directory, and is replaced by a rename. Strings have a length prefix.
//
//	history ID | count | count × (path | version | problem text) | CRC-32 of the preceding bytes (4, little-endian)
//
// A sequencer's copy has up to 1,024 versions. A rebuilt indexer or a slot's new owner takes them from there. If all
// copies are missing, damaged or of another history, the next read of each version lists it again.
package undecodable

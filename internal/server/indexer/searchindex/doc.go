// Package searchindex selects the files that a search must read. It is only in memory, and covers only the slots that
// were searched.
//
// The first search of some slots lists their paths. From then on the index receives each row, and keeps each path's
// recent versions. A search at an earlier position lists the slot store instead.
//
// A version has no filter, and so is a candidate, until a search has read it. A filter is a Bloom filter of the file's
// 4-grams and its 8-grams of letters, in lower case. A delta on a version with a filter gets a copy of that filter,
// with the grams around the edits added.
//
// A shard is discarded when one of its slots is dropped, emptied or copied, or its rows have a gap. The whole index is
// discarded before the indexer confirms a purge.
package searchindex

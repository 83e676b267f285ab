// Package searcher computes the pages of a search in an indexer's slots.
//
// The slots form 32 aligned ranges. A search has one cursor for each range and group. The members of a group take the
// ranges in turn, so each keeps only its share of the index.
//
// Pages run outside the admission's permits, on a bounded share of the processors, which is smaller while the indexer
// receives saves. A page that waits for the logs or the archive frees its processor.
//
// A version's SHA-256 is checked when it is first read. If that fails, the page names the file. The caller then reads
// it from every member, and searches it or reports it as unreadable.
package searcher

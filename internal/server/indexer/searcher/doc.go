// Package searcher computes the pages of a search in an indexer's slots.
//
// The members of a group divide its slots equally, so each keeps only its share of the index. The slots also form 32
// aligned ranges, and a search has one cursor for each range and member. Another member serves a cursor only while the
// first is down or silent, and later discards that part of its index.
//
// Pages run outside the admission's permits, on a bounded share of the processors, which is smaller while the indexer
// receives saves and other work competes for them. A page that waits for the logs or the archive frees its
// processor.
//
// A version's SHA-256 is checked when it is first read. If that fails, the page names the file. The caller then reads
// it from every member, and searches it or reports it as unreadable.
package searcher

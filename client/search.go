package client

import (
	"context"
	"iter"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/model/search"
)

// SearchQuery selects lines. Only Pattern is required.
//
//	type SearchQuery struct {
//		Pattern             string // RE2, or literal text with IsFixed; matched against each line
//		IsFixed, IgnoreCase bool
//		Prefix              string // a directory
//		Glob                string // without a slash it matches at any depth; a leading ! negates it
//		FilesOnly           bool   // one Match, without a line, for each file
//		StartAfter          string // resumes after this path
//		StartAfterLine      uint64 // if not 0, after this line of it
//	}
type SearchQuery = search.Query

// Match is one matching line or, if Line is 0, one matching file. Version is the base version for a save.
//
//	type Match struct {
//		Path                  string
//		Version               uint64
//		Line                  uint64 // from 1; 0 with FilesOnly or IsBinary
//		Text                  string // without its LF
//		IsBinary, IsTruncated bool   // Text ends after 1 MiB
//	}
type Match = search.Match

// SearchFiles yields every match, in byte order of the paths and then by line. Leaving the loop cancels the search.
// If files are undecodable, lost or redacted, it yields the matches of all others, and then an error.
// It fails with [ErrNotFound] if query.Prefix is not a directory.
func (s Snapshot) SearchFiles(ctx context.Context, query SearchQuery) iter.Seq2[Match, error] {
	return s.reader.SearchFiles(ctx, s.position, query)
}

// SearchEvent is a [Match], unless one of its other fields is set.
//
//	type SearchEvent struct {
//		Match
//		Unreadable error // that Version of Path can never be read, and was not searched
//		IsProgress bool  // the search is complete through Path and Line, as in SearchQuery.StartAfter
//	}
type SearchEvent = reader.SearchEvent

// SearchEvents is SearchFiles with an event for each unreadable file, and with progress, from which a later search can resume.
func (s Snapshot) SearchEvents(ctx context.Context, query SearchQuery) iter.Seq2[SearchEvent, error] {
	return s.reader.SearchEvents(ctx, s.position, query)
}

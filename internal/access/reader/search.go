package reader

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/search"
	"github.com/civet-labs/cutlog/internal/rpc/indexquery"
)

// SearchEvent is a match, a file that was not searched, or progress.
type SearchEvent struct {
	search.Match
	// Unreadable, if not nil, is why that version of Path can never be read.
	Unreadable error
	// IsProgress says only that the search is complete through Path or, if Line is not 0, through that line of it.
	IsProgress bool
}

// SearchEvents yields the events of query, in the order of their paths and lines. It fails with NotFound unless Prefix is a directory.
func (r *Reader) SearchEvents(ctx context.Context, position uint64, query search.Query) iter.Seq2[SearchEvent, error] {
	return openLazily(func() (iter.Seq2[SearchEvent, error], error) {
		pattern, patternError := query.CompilePattern()
		_, globError := query.CompileGlob()
		if err := cmp.Or(patternError, globError, change.CheckLimit("start_after size", len(query.StartAfter), change.MaxPathBytes)); err != nil {
			return nil, err
		}
		results := scanDirectory(ctx, r, position, query.Prefix, func(string) iter.Seq2[indexquery.SearchEvent, error] {
			return r.indexers.SearchFiles(ctx, position, query)
		})
		return func(yield func(SearchEvent, error) bool) {
			hasFile := query.Prefix == ""
			for result, err := range results {
				if hasFile = hasFile || !result.IsProgress; result.IsUndecoded {
					if !r.searchUndecodedFile(ctx, position, &query, pattern, result.Match, yield) {
						return
					}
				} else if !yield(SearchEvent{Match: result.Match, IsProgress: result.IsProgress}, err) || err != nil {
					return
				}
			}
			if !hasFile {
				if err := r.requireDirectory(ctx, position, query.Prefix); err != nil {
					yield(SearchEvent{}, err)
				}
			}
		}, nil
	})
}

// requireDirectory keeps a mistyped prefix from looking like an empty result.
func (r *Reader) requireDirectory(ctx context.Context, position uint64, prefix string) error {
	for _, err := range r.ListFiles(ctx, position, prefix) {
		return err
	}
	detail := ""
	if _, err := r.WithBoundedCalls().StatFile(ctx, position, strings.TrimSuffix(prefix, "/")); err == nil {
		detail = "; it is a file"
	}
	return apierror.New(apierror.NotFound, "there is no directory %s at position %d%s", change.QuoteText(prefix), position, detail)
}

// searchUndecodedFile reads a file that one indexer could not decode. The read finds a good copy, or the cause.
func (r *Reader) searchUndecodedFile(
	ctx context.Context, position uint64, query *search.Query, pattern *search.Pattern, undecoded search.Match,
	yield func(SearchEvent, error) bool,
) (isContinued bool) {
	file, err := r.WithBoundedCalls().WithoutCache().ReadFile(ctx, position, undecoded.Path)
	if apierror.IsUnreadable(err) {
		return yield(SearchEvent{Match: undecoded, Unreadable: err}, nil)
	}
	if isContinued = true; err == nil {
		err = pattern.VisitMatches(ctx, query, &file.Entry, file.Content, func(match search.Match) bool {
			isContinued = yield(SearchEvent{Match: match}, nil)
			return isContinued
		})
	}
	if err != nil {
		yield(SearchEvent{}, err)
	}
	return isContinued && err == nil
}

// SearchFiles yields the matches of query. If files are unreadable, it then ends with an error that counts them.
func (r *Reader) SearchFiles(ctx context.Context, position uint64, query search.Query) iter.Seq2[search.Match, error] {
	return func(yield func(search.Match, error) bool) {
		var firstCause error
		unreadableCount := 0
		for event, err := range r.SearchEvents(ctx, position, query) {
			switch {
			case event.IsProgress:
			case event.Unreadable != nil:
				firstCause, unreadableCount = cmp.Or(firstCause, event.Unreadable), unreadableCount+1
			case !yield(event.Match, err) || err != nil:
				return
			}
		}
		if firstCause != nil {
			yield(search.Match{}, fmt.Errorf("the search is complete except for %d unreadable files; the first: %w", unreadableCount, firstCause))
		}
	}
}

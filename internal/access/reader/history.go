package reader

import (
	"context"
	"iter"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/indexquery"
)

// HistoryFilter selects changes. The zero value selects all of them.
type HistoryFilter struct {
	// From and To are inclusive positions; 0 means no bound.
	From, To uint64
	Agent    string
	// Path and Prefix, a directory, select the changes that have an operation there.
	Path, Prefix string
	// NewestFirst reverses the order. It does not apply to a follow.
	NewestFirst bool
	// Limit, if not 0, is the highest number of changes to return.
	Limit uint64
}

// HistoryEvent is a change or, if Change is nil, only progress. Every selected
// change through Position has been delivered.
type HistoryEvent struct {
	Change   *change.Published
	Position uint64
}

// Validate checks the agent name and the paths of f.
func (f HistoryFilter) Validate() error {
	_, err := f.BuildIndexFilter()
	return err
}

// BuildIndexFilter returns the validated and normalized agent name and paths of f.
func (f HistoryFilter) BuildIndexFilter() (protocol.Filter, error) {
	filter := protocol.Filter{Agent: f.Agent, Path: f.Path, Prefix: f.Prefix}
	err := filter.Normalize()
	return filter, err
}

// ListHistory yields the selected changes. Without filter.To it ends at the head.
func (r *Reader) ListHistory(ctx context.Context, filter HistoryFilter) iter.Seq2[*change.Published, error] {
	return indexquery.OmitProgress(r.ListHistoryEvents(ctx, filter))
}

// ListHistoryEvents is ListHistory with progress markers, unless filter.NewestFirst is set.
func (r *Reader) ListHistoryEvents(ctx context.Context, filter HistoryFilter) iter.Seq2[indexquery.Event, error] {
	return openLazily(func() (iter.Seq2[indexquery.Event, error], error) {
		indexFilter, err := filter.BuildIndexFilter()
		if err != nil {
			return nil, err
		}
		query := protocol.HistoryQuery{
			Filter: indexFilter, From: filter.From, To: filter.To, NewestFirst: filter.NewestFirst, Limit: filter.Limit,
			OmitsLargeChanges: r.omitsLargeValues,
		}
		if query.To == 0 {
			query.To, err = r.WithBoundedCalls().ResolvePosition(ctx, "")
		} else {
			err = r.WithBoundedCalls().waitForPosition(ctx, query.To)
		}
		return r.indexers.ListHistoryEvents(ctx, query), err
	})
}

// FollowHistory yields the selected changes as they are published, and progress.
// It ends without an error only at filter.To or filter.Limit.
func (r *Reader) FollowHistory(ctx context.Context, filter HistoryFilter) iter.Seq2[HistoryEvent, error] {
	return func(yield func(HistoryEvent, error) bool) {
		indexFilter, err := filter.BuildIndexFilter()
		if err == nil && filter.NewestFirst {
			err = apierror.New(apierror.InvalidArgument, "a follow cannot be in newest-first order")
		}
		if err != nil {
			yield(HistoryEvent{}, err)
			return
		}
		if filter.To != 0 && filter.From > filter.To {
			return
		}
		var changeCount uint64
		for indexEvent, err := range r.indexers.Follow(ctx, filter.From, indexFilter) {
			event := HistoryEvent{indexEvent.Change, indexEvent.Progress}
			if event.Change != nil {
				event.Position = event.Change.Position
				changeCount++
			}
			if filter.To != 0 && event.Position > filter.To {
				event = HistoryEvent{Position: filter.To}
			}
			isLast := filter.To != 0 && event.Position == filter.To || filter.Limit != 0 && changeCount == filter.Limit
			if !yield(event, err) || isLast {
				return
			}
		}
	}
}

// GetChange waits for position, and returns the change there.
func (r *Reader) GetChange(ctx context.Context, position uint64) (*change.Published, error) {
	if err := r.waitForPosition(ctx, position); err != nil {
		return nil, err
	}
	return r.indexers.GetChange(ctx, position)
}

// FindChange returns a published change by its agent and sequence, or NotFound.
func (r *Reader) FindChange(ctx context.Context, agent string, sequence uint64) (*change.Published, error) {
	return r.indexers.FindChange(ctx, protocol.ChangeQuery{Agent: agent, Sequence: sequence})
}

// StatChangeFile returns the entry that the change at position put at path, even if it lost.
func (r *Reader) StatChangeFile(ctx context.Context, position uint64, path string) (change.Entry, error) {
	if err := change.ValidatePath(path); err != nil {
		return change.Entry{}, err
	}
	queries := []protocol.FileQuery{{Path: path, Version: position}, {Path: path}}
	_, files, err := r.indexers.ReadFiles(ctx, r.selectPosition(ctx, position), queries, false)
	if err != nil {
		return change.Entry{}, err
	}
	put, live := files[0].Entry, files[1].Entry
	if put.Version == 0 {
		return change.Entry{}, apierror.New(apierror.NotFound, "the change at position %d does not put %q", position, path)
	}
	if put.Mode == change.ModeKeep {
		// The change lost. This is the mode that it would have kept.
		put.Mode = max(live.Mode, change.ModeFile)
	}
	return put, nil
}

// ReadChangeFile is StatChangeFile with content.
func (r *Reader) ReadChangeFile(ctx context.Context, position uint64, path string) (File, error) {
	entry, err := r.StatChangeFile(ctx, position, path)
	if err != nil {
		return File{}, err
	}
	data, err := r.WithoutCache().ReadContent(ctx, entry) // a cache cannot know of a redaction
	return File{entry, data}, err
}

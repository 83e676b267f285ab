package indexer

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

const (
	// lagGracePeriod covers an indexer's usual lag, so that a position that a client has just seen needs no head query.
	lagGracePeriod = 3 * time.Millisecond
	// lagTimeout ends the wait for a published position if the index has not advanced for this long.
	lagTimeout = 2 * time.Second
	// followTimeout is the longest time between two pages of a follow.
	followTimeout = time.Second
	// followDelay collects changes for a follower that is nearly current.
	followDelay = 2 * time.Millisecond
	// laggingFollowDelay lets a hedged request move a follower to an indexer that does not lag.
	laggingFollowDelay = 200 * time.Millisecond
	fullFollowPage     = 256
)

func (s *service) registerCalls() {
	handleQuery(s, protocol.GetState, auth.Reader, (*replica).getState)
	handleQuery(s, protocol.GetEntries, auth.Reader, (*replica).getEntries)
	handleQuery(s, protocol.ListEntries, auth.Reader, (*replica).listEntries)
	handleQuery(s, protocol.ListDifferences, auth.Reader, (*replica).listDifferences)
	handleQuery(s, protocol.ListHistory, auth.Reader, (*replica).listHistory)
	handleQuery(s, protocol.FindChange, auth.Reader, (*replica).findChange)
	handleQuery(s, protocol.GetStatistics, auth.Reader, (*replica).getStatistics)
	handleQuery(s, protocol.ReadIndexCheckpoint, auth.Node, (*replica).readCheckpoint)
}

func (s *service) getReplica() (*replica, error) {
	if current := s.replica.Load(); current != nil {
		return current, nil
	}
	return nil, apierror.New(apierror.Unavailable, "%s is loading its index", s.environment.Self.Name)
}

// handleQuery registers a query, which runs on the current replica and ends with it.
func handleQuery[Request, Response any](
	s *service, call protocol.Call[Request, Response], access auth.Access, query func(*replica, context.Context, *Request) (*Response, error),
) {
	transport.HandleCall(s.environment.Calls, call, access, func(ctx context.Context, request *Request) (*Response, error) {
		current, err := s.getReplica()
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(current.lifetime, cancel)()
		response, err := query(current, ctx, request)
		if current.lifetime.Err() != nil {
			return nil, apierror.New(apierror.Unavailable, "%s closed its index during the query", s.environment.Self.Name)
		}
		return response, err
	})
}

// waitForPosition reports whether the index reaches position within timeout.
func (r *replica) waitForPosition(ctx context.Context, position uint64, timeout time.Duration) bool {
	if r.index.GetHead().Position >= position {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return r.index.WaitForPosition(ctx, position) == nil
}

// resolvePosition returns the position that at selects, once the index has it.
func (r *replica) resolvePosition(ctx context.Context, at protocol.At) (position uint64, err error) {
	if !at.Head && r.index.GetHead().Position >= at.Position {
		return at.Position, nil
	}
	suspendError := transport.Suspend(ctx, func() { position, err = r.waitForSelectedPosition(ctx, at) })
	return position, cmp.Or(suspendError, err)
}

// resolveStoredPosition is resolvePosition for a query that reads rows, which would otherwise wait for them in its slot.
func (r *replica) resolveStoredPosition(ctx context.Context, at protocol.At) (uint64, error) {
	position, err := r.resolvePosition(ctx, at)
	if err != nil || r.index.HasRows(position) {
		return position, err
	}
	suspendError := transport.Suspend(ctx, func() { err = r.index.WaitForRows(ctx, position) })
	return position, cmp.Or(suspendError, err)
}

func (r *replica) waitForSelectedPosition(ctx context.Context, at protocol.At) (uint64, error) {
	if !at.Head && r.waitForPosition(ctx, at.Position, max(at.Wait, lagGracePeriod)) {
		return at.Position, nil
	}
	head, err := r.queryHead(ctx)
	switch {
	case err != nil:
		return 0, err
	case at.Head:
		at.Position = head
	case at.Position > head:
		return 0, apierror.New(apierror.PositionNotPublished, "position %d is not published; the head is %d", at.Position, head)
	}
	return at.Position, r.waitWhileAdvancing(ctx, at.Position)
}

// waitWhileAdvancing waits for a published position for as long as the index advances. A retry of a
// head read would select a newer head, so with a fixed timeout none would succeed under a longer lag.
func (r *replica) waitWhileAdvancing(ctx context.Context, position uint64) error {
	for previous := r.index.GetHead().Position; !r.waitForPosition(ctx, position, lagTimeout); {
		current := r.index.GetHead().Position
		if current == previous || ctx.Err() != nil {
			return apierror.New(apierror.Unavailable,
				"%s is at position %d and has not caught up with position %d", r.environment.Self.Name, current, position)
		}
		previous = current
	}
	return nil
}

// readPage waits for position, and then runs a query that scans.
func readPage[Request, Page any](
	ctx context.Context, r *replica, position uint64, request Request, read func(context.Context, Request) (Page, error),
) (*Page, error) {
	if _, err := r.resolveStoredPosition(ctx, protocol.At{Position: position}); err != nil {
		return nil, err
	}
	page, err := read(ctx, request)
	return &page, err
}

func (r *replica) getState(ctx context.Context, at *protocol.At) (*change.Head, error) {
	position, err := r.resolvePosition(ctx, *at)
	if err != nil {
		return nil, err
	}
	head, err := r.index.GetState(ctx, position)
	return &head, err
}

func (r *replica) getEntries(ctx context.Context, request *protocol.EntriesRequest) (*protocol.Entries, error) {
	if err := change.CheckLimit("path count", len(request.Paths), protocol.MaxBatchPaths); err != nil {
		return nil, err
	}
	for _, path := range request.Paths {
		if err := change.ValidatePath(path); err != nil {
			return nil, err
		}
	}
	position, err := r.resolveStoredPosition(ctx, request.At)
	if err != nil {
		return nil, err
	}
	entries, err := r.index.GetEntries(ctx, position, request.Paths)
	return &protocol.Entries{Position: position, Entries: entries}, err
}

func (r *replica) listEntries(ctx context.Context, request *protocol.ListRequest) (_ *protocol.ListPage, err error) {
	if request.Prefix, err = change.NormalizePrefix(request.Prefix); err != nil {
		return nil, err
	}
	return readPage(ctx, r, request.Position, *request, r.index.ListEntries)
}

func (r *replica) listDifferences(ctx context.Context, request *protocol.DiffRequest) (_ *protocol.DiffPage, err error) {
	if request.Prefix, err = change.NormalizePrefix(request.Prefix); err != nil {
		return nil, err
	}
	return readPage(ctx, r, max(request.From, request.To), *request, r.index.ListDifferences)
}

func normalizeFilter(filter *protocol.Filter) (err error) {
	filter.Prefix, err = change.NormalizePrefix(filter.Prefix)
	if err == nil && filter.Path != "" {
		err = change.ValidatePath(filter.Path)
	}
	if err == nil && filter.Agent != "" {
		err = change.ValidateAgentName(filter.Agent)
	}
	return err
}

func (r *replica) listHistory(ctx context.Context, request *protocol.HistoryRequest) (*protocol.HistoryPage, error) {
	query := request.HistoryQuery
	if err := normalizeFilter(&query.Filter); err != nil {
		return nil, err
	}
	if request.Follow {
		if err := transport.Suspend(ctx, func() { query.To = r.waitAsFollower(ctx, query.From) }); err != nil {
			return nil, err
		}
		if query.NewestFirst = false; query.To < query.From {
			return &protocol.HistoryPage{Next: query.To + 1}, nil
		}
	}
	return readPage(ctx, r, query.To, query, r.index.ListHistory)
}

// waitAsFollower waits a bounded time for position next, and returns the index's last position.
func (r *replica) waitAsFollower(ctx context.Context, next uint64) uint64 {
	if isLagging(r.getStatus()) {
		time.Sleep(laggingFollowDelay)
	}
	if r.waitForPosition(ctx, next, followTimeout) && r.index.GetHead().Position-next < fullFollowPage {
		time.Sleep(followDelay)
	}
	return r.index.GetHead().Position
}

func (r *replica) findChange(ctx context.Context, query *protocol.ChangeQuery) (*change.Published, error) {
	if err := change.ValidateAgentName(query.Agent); err != nil {
		return nil, err
	}
	if published, err := r.index.FindChange(ctx, query.Agent, query.Sequence); !errors.Is(err, apierror.NotFound) {
		return published, err
	}
	if _, err := r.resolvePosition(ctx, protocol.At{Head: true}); err != nil {
		return nil, err
	}
	return r.index.FindChange(ctx, query.Agent, query.Sequence)
}

func (r *replica) getStatistics(context.Context, *protocol.Empty) (*protocol.Statistics, error) {
	summary := r.statistics.summarize(r.environment.Now())
	summary.Position = r.index.GetHead().Position
	return &summary, nil
}

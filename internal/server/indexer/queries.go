package indexer

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/indexquery"
)

const (
	// lagGracePeriod covers an indexer's usual lag, so that a position that a client has just seen needs no head query.
	lagGracePeriod = 3 * time.Millisecond
	// lagTimeout bounds the wait for a position that is known to be published.
	lagTimeout = 2 * time.Second
	// followTimeout is the longest time between two pages of a follow.
	followTimeout = time.Second
	// followDelay collects changes for a follower that is nearly current.
	followDelay = 2 * time.Millisecond
	// laggingFollowDelay lets a hedged request move a follower to an indexer that does not lag.
	laggingFollowDelay = 200 * time.Millisecond
	fullFollowPage     = 256
)

func (s *service) registerRoutes() {
	handleQuery(s, indexquery.StatePath, (*replica).getState)
	handleQuery(s, indexquery.EntriesPath, (*replica).getEntries)
	handleQuery(s, indexquery.ListPath, (*replica).listEntries)
	handleQuery(s, indexquery.DiffPath, (*replica).listDifferences)
	handleQuery(s, indexquery.HistoryPath, (*replica).listHistory)
	handleQuery(s, indexquery.ChangePath, (*replica).findChange)
	handleQuery(s, indexquery.StatisticsPath, (*replica).getStatistics)
	s.environment.Handle("GET "+checkpointPath, auth.Node, s.serveCheckpoint)
}

func (s *service) getReplica() (*replica, error) {
	if current := s.replica.Load(); current != nil {
		return current, nil
	}
	return nil, apierror.New(apierror.Unavailable, "%s is loading its index", s.environment.Self.Name)
}

// handleQuery registers a query. The whole answer is encoded before any of it is
// written, so a slow client holds nothing of the index.
func handleQuery[T any, Request interface {
	*T
	codec.Value
}, Answer codec.Value](s *service, path string, query func(*replica, context.Context, Request) (Answer, error)) {
	s.environment.Handle("POST "+path, auth.Reader, func(writer http.ResponseWriter, httpRequest *http.Request) error {
		request := Request(new(T))
		body, err := io.ReadAll(http.MaxBytesReader(writer, httpRequest.Body, indexquery.MaxRequestBytes))
		if err = errors.Join(err, codec.Decode(body, request)); err != nil {
			return apierror.New(apierror.InvalidArgument, "request to %s: %v", path, err)
		}
		current, err := s.getReplica()
		if err != nil {
			return err
		}
		ctx, cancel := context.WithCancel(httpRequest.Context())
		defer cancel()
		defer context.AfterFunc(current.lifetime, cancel)()
		answer, err := query(current, ctx, request)
		if current.lifetime.Err() != nil {
			return apierror.New(apierror.Unavailable, "%s closed its index during the query", s.environment.Self.Name)
		}
		if err != nil {
			return err
		}
		encoded := codec.Append(nil, answer)
		writer.Header().Set("Content-Type", "application/octet-stream")
		writer.Header().Set("Content-Length", strconv.Itoa(len(encoded)))
		_, _ = writer.Write(encoded) // fails only if the client is gone
		return nil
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
func (r *replica) resolvePosition(ctx context.Context, at indexquery.At) (uint64, error) {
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
	if !r.waitForPosition(ctx, at.Position, lagTimeout) {
		return 0, apierror.New(apierror.Unavailable, "%s is at position %d and has not caught up with position %d", r.environment.Self.Name, r.index.GetHead().Position, at.Position)
	}
	return at.Position, nil
}

// readPage waits for position and for a slot, and then runs a query that scans.
func readPage[Request, Page any](ctx context.Context, r *replica, position uint64, request Request, read func(context.Context, Request) (Page, error)) (*Page, error) {
	if _, err := r.resolvePosition(ctx, indexquery.At{Position: position}); err != nil {
		return nil, err
	}
	if err := r.pageSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.pageSlots.Release(1)
	page, err := read(ctx, request)
	return &page, err
}

func (r *replica) getState(ctx context.Context, at *indexquery.At) (*change.Head, error) {
	position, err := r.resolvePosition(ctx, *at)
	if err != nil {
		return nil, err
	}
	head, err := r.index.GetState(ctx, position)
	return &head, err
}

func (r *replica) getEntries(ctx context.Context, request *indexquery.EntriesRequest) (*indexquery.Entries, error) {
	if err := change.CheckLimit("path count", len(request.Paths), indexquery.MaxBatchPaths); err != nil {
		return nil, err
	}
	for _, path := range request.Paths {
		if err := change.ValidatePath(path); err != nil {
			return nil, err
		}
	}
	position, err := r.resolvePosition(ctx, request.At)
	if err != nil {
		return nil, err
	}
	entries, err := r.index.GetEntries(ctx, position, request.Paths)
	return &indexquery.Entries{Position: position, Entries: entries}, err
}

func (r *replica) listEntries(ctx context.Context, request *indexquery.ListRequest) (_ *indexquery.ListPage, err error) {
	if request.Prefix, err = change.NormalizePrefix(request.Prefix); err != nil {
		return nil, err
	}
	return readPage(ctx, r, request.Position, *request, r.index.ListEntries)
}

func (r *replica) listDifferences(ctx context.Context, request *indexquery.DiffRequest) (_ *indexquery.DiffPage, err error) {
	if request.Prefix, err = change.NormalizePrefix(request.Prefix); err != nil {
		return nil, err
	}
	return readPage(ctx, r, max(request.From, request.To), *request, r.index.ListDifferences)
}

func normalizeFilter(filter *indexquery.Filter) (err error) {
	filter.Prefix, err = change.NormalizePrefix(filter.Prefix)
	if err == nil && filter.Path != "" {
		err = change.ValidatePath(filter.Path)
	}
	if err == nil && filter.Agent != "" {
		err = change.ValidateAgentName(filter.Agent)
	}
	return err
}

func (r *replica) listHistory(ctx context.Context, request *indexquery.HistoryRequest) (*indexquery.HistoryPage, error) {
	query := request.HistoryQuery
	if err := normalizeFilter(&query.Filter); err != nil {
		return nil, err
	}
	if request.Follow {
		if query.To, query.NewestFirst = r.waitAsFollower(ctx, query.From), false; query.To < query.From {
			return &indexquery.HistoryPage{Next: query.To + 1}, nil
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

func (r *replica) findChange(ctx context.Context, query *indexquery.ChangeQuery) (*change.Published, error) {
	if err := change.ValidateAgentName(query.Agent); err != nil {
		return nil, err
	}
	if published, err := r.index.FindChange(ctx, query.Agent, query.Sequence); !errors.Is(err, apierror.NotFound) {
		return published, err
	}
	if _, err := r.resolvePosition(ctx, indexquery.At{Head: true}); err != nil {
		return nil, err
	}
	return r.index.FindChange(ctx, query.Agent, query.Sequence)
}

func (r *replica) getStatistics(context.Context, *indexquery.StatisticsRequest) (*indexquery.Statistics, error) {
	summary := r.statistics.summarize(r.environment.Now())
	summary.Position = r.index.GetHead().Position
	return &summary, nil
}

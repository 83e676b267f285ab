package history

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/protocol/block"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

const (
	cachedOutcomeCount = 16
	// concurrentLookupCount winners of one change are looked up in the slots at a time.
	concurrentLookupCount = 16
	// The slots have scanDelay to recover from an outage before a scan of the history starts too.
	scanDelay = 250 * time.Millisecond
)

// winnerQuery asks for the winners that a resolver has deferred. They depend only on the history before the change, so they never vary.
type winnerQuery struct {
	// position precedes the change.
	position uint64
	// The winner of each of absentPaths is its last deletion. That of each of
	// directories wrote the first file below it, in byte order, that is not in deletedPaths.
	absentPaths, directories, deletedPaths map[string]bool
}

// winnerPositions maps the paths of a winnerQuery that have a winner to its position.
type winnerPositions = map[string]uint64

func newWinnerQuery(position uint64, record *block.Record) *winnerQuery {
	query := &winnerQuery{position - 1, map[string]bool{}, map[string]bool{}, map[string]bool{}}
	for _, conflict := range record.Conflicts {
		switch path := record.Header.Operations[conflict.Operation].Path; {
		case !conflict.Deferred:
		case conflict.Reason == change.VersionMismatch:
			query.absentPaths[path] = true
		default:
			query.directories[path] = true
		}
	}
	for index := range record.Header.Operations {
		if operation := &record.Header.Operations[index]; operation.Kind == change.Delete && len(query.directories) > 0 {
			query.deletedPaths[operation.Path] = true
		}
	}
	return query
}

// ExpandChange returns a change of source with all its winners.
func (h *History) ExpandChange(ctx context.Context, source *block.Block, position uint64) (change.Published, error) {
	published, record := source.GetPublished(position), source.GetRecord(position)
	if !record.HasDeferredWinner() || position == 1 {
		return published, nil
	}
	if conflicts, found := h.winners.Get(published.HistoryHash); found {
		published.Conflicts = conflicts
		return published, nil
	}
	winners, err := transport.RunSuspended(ctx, func(ctx context.Context) (winnerPositions, error) {
		return h.findWinners(ctx, newWinnerQuery(position, record))
	})
	if err != nil {
		return change.Published{}, err
	}
	agents, err := h.readAgents(ctx, slices.Compact(slices.Sorted(maps.Values(winners))))
	if err != nil {
		return change.Published{}, err
	}
	for index := range published.Conflicts {
		if conflict := &published.Conflicts[index]; record.Conflicts[index].Deferred {
			conflict.Position, conflict.Agent = winners[conflict.Path], agents[winners[conflict.Path]]
		}
	}
	h.winners.Add(published.HistoryHash, published.Conflicts)
	return published, nil
}

func (h *History) readAgents(ctx context.Context, positions []uint64) (map[uint64]string, error) {
	agents, blocks := map[uint64]string{}, h.openPositions(positions)
	for _, position := range positions {
		source, err := blocks.seekPosition(ctx, position)
		if err != nil {
			return nil, err
		}
		agents[position] = source.GetRecord(position).Agent
	}
	return agents, nil
}

// findWinners takes the result of the slots or of a scan, whichever is first. The scan keeps outcomes independent of any group of indexers.
// It loads the resolvers, so it does not start for slots that are merely late.
func (h *History) findWinners(ctx context.Context, query *winnerQuery) (winnerPositions, error) {
	type result struct {
		winners winnerPositions
		err     error
	}
	results := make(chan result, 2)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	scanTime := time.Now().Add(scanDelay)
	startScan := sync.OnceFunc(func() {
		go func() {
			select {
			case <-time.After(time.Until(scanTime)):
				winners, err := h.scanForWinners(ctx, query)
				results <- result{winners, err}
			case <-ctx.Done():
				results <- result{nil, ctx.Err()}
			}
		}()
	})
	go func() {
		winners, err := h.lookUpWinners(transport.WithOutageHandler(ctx, startScan), query)
		results <- result{winners, err}
	}()
	first := <-results
	if first.err != nil && ctx.Err() == nil {
		startScan()
		first = <-results
	}
	return first.winners, first.err
}

func (h *History) lookUpWinners(ctx context.Context, query *winnerQuery) (winnerPositions, error) {
	var mutex sync.Mutex
	winners := winnerPositions{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentLookupCount)
	startLookups := func(paths map[string]bool, lookUp func(context.Context, *winnerQuery, string) (uint64, error)) {
		for path := range paths {
			group.Go(func() error {
				if ctx.Err() != nil {
					return ctx.Err()
				}
				position, err := lookUp(ctx, query, path)
				mutex.Lock()
				defer mutex.Unlock()
				if position != 0 {
					winners[path] = position
				}
				return err
			})
		}
	}
	startLookups(query.absentPaths, h.findLastDeletion)
	startLookups(query.directories, h.findFirstFile)
	return winners, group.Wait()
}

func (h *History) findLastDeletion(ctx context.Context, query *winnerQuery, path string) (uint64, error) {
	remaining := protocol.PositionQuery{Path: path, OnlyDeletions: true, From: 1, To: query.position, NewestFirst: true, Limit: 1}
	for remaining.To > 0 {
		page, err := h.slots.ListPositions(ctx, remaining)
		if err != nil {
			return 0, err
		}
		if remaining.To = page.Next; len(page.Positions) > 0 {
			return page.Positions[0], nil
		}
	}
	return 0, nil
}

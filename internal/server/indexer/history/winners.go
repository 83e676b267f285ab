package history

import (
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/protocol/block"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

const (
	cachedOutcomeCount = 16
	// concurrentLookupCount winners of one change, or cursors of one query, are looked up in the slots at a time.
	concurrentLookupCount = 16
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
	query := newWinnerQuery(position, record)
	winners, err := transport.RunSuspended(ctx, func(ctx context.Context) (winnerPositions, error) {
		return lookUpOrScan(ctx, query, h.lookUpWinners, h.scanForWinners)
	})
	if err != nil {
		return change.Published{}, convertWinnerError(position, err)
	}
	agents, err := h.readAgents(ctx, query, winners)
	if err != nil {
		return change.Published{}, convertWinnerError(position, err)
	}
	for index := range published.Conflicts {
		if conflict := &published.Conflicts[index]; record.Conflicts[index].Deferred {
			conflict.Position, conflict.Agent = winners[conflict.Path], agents[winners[conflict.Path]]
		}
	}
	h.winners.Add(published.HistoryHash, published.Conflicts)
	return published, nil
}

func (h *History) readAgents(ctx context.Context, query *winnerQuery, winners winnerPositions) (map[uint64]string, error) {
	agents, err := h.readCollectedAgents(ctx, query, winners)
	if err != nil {
		return nil, err
	}
	positions := slices.Compact(slices.Sorted(maps.Values(winners)))
	positions = slices.DeleteFunc(positions, func(position uint64) bool { return agents[position] != "" })
	blocks := h.openPositions(positions)
	blocks.isForWinners = true
	for _, position := range positions {
		source, err := blocks.seekPosition(ctx, position)
		if err != nil {
			return nil, err
		}
		agents[position] = source.GetRecord(position).Agent
	}
	return agents, nil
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
	for remaining.WinnerOf = query.position + 1; remaining.To > 0; {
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

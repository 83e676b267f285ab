package history

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

// This file has what the retained history needs from the positions whose blocks were collected.

func (h *History) readRetainedHead(ctx context.Context, position uint64) (change.Head, error) {
	head, err := transport.RunSuspended(ctx, func(ctx context.Context) (*change.Head, error) { return h.resolvers.ReadHead(ctx, position) })
	if err != nil {
		return change.Head{}, err
	}
	return *head, nil
}

// selectTree returns a position with the tree before the query's change. That change lost, so its own position has the same tree.
func (h *History) selectTree(query *winnerQuery) uint64 {
	if query.position < h.slots.GetRetention().Oldest {
		return query.position + 1
	}
	return query.position
}

// convertWinnerError keeps the retained change at position from seeming expired, when a lookup preceded this node's view of a collection.
func convertWinnerError(position uint64, err error) error {
	if errors.Is(err, apierror.PositionExpired) && position >= apierror.From(err).OldestPosition {
		return apierror.New(apierror.Unavailable, "cannot find the winners of position %d yet: %s", position, apierror.From(err).Message)
	}
	return err
}

// readCollectedAgents returns, by position, the agents of the winners below the oldest position. Their rows remain, and name their logs.
func (h *History) readCollectedAgents(ctx context.Context, query *winnerQuery, winners winnerPositions) (_ map[uint64]string, err error) {
	agents, logsByPosition, oldest := map[uint64]string{}, map[uint64]protocol.LogID{}, h.slots.GetRetention().Oldest
	for path, position := range winners {
		if position < oldest && logsByPosition[position] == 0 {
			if logsByPosition[position], err = h.findWinnerLog(ctx, query, path, position); err != nil {
				return nil, err
			}
		}
	}
	if len(logsByPosition) == 0 {
		return agents, nil
	}
	logs := slices.Compact(slices.Sorted(maps.Values(logsByPosition)))
	names, err := transport.RunSuspended(ctx, func(ctx context.Context) ([]string, error) {
		return h.resolvers.ReadAgents(ctx, query.position, logs)
	})
	if err != nil {
		return nil, err
	}
	for position, log := range logsByPosition {
		index, _ := slices.BinarySearch(logs, log)
		agents[position] = names[index]
	}
	return agents, nil
}

// findWinnerLog returns the log of the change at position, which is the winner of path in query.
func (h *History) findWinnerLog(ctx context.Context, query *winnerQuery, path string, position uint64) (protocol.LogID, error) {
	if query.directories[path] {
		for entry, err := range h.listFiles(ctx, h.selectTree(query), path, h.getDirectoryCursor(path).first.Load()) {
			if err != nil {
				return 0, err
			}
			if path = entry.Path; entry.Version == position {
				break
			}
		}
	}
	page, err := h.slots.ListPositions(ctx, protocol.PositionQuery{Path: path, WithLog: true, From: position, To: position})
	if err != nil {
		return 0, err
	}
	if page.Log == 0 {
		return 0, apierror.New(apierror.Unavailable, "a later collection has removed the row of %q at position %d", path, position)
	}
	return page.Log, nil
}

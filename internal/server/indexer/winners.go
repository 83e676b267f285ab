package indexer

import (
	"context"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// winnerPageDuration bounds the time for which one ReadWinners starts further queries.
const winnerPageDuration = 10 * time.Millisecond

// readWinners is open only to nodes, which have validated the paths.
func (r *slotReader) readWinners(ctx context.Context, request *protocol.ReadWinners) (*protocol.Winners, error) {
	if _, err := r.prepareRead(ctx, protocol.PositionSelector{Position: request.Position}, request.Slots); err != nil {
		return nil, err
	}
	return readRetained(ctx, r, func(ctx context.Context, retention *cluster.Retention) (*protocol.Winners, error) {
		// The rows that can be the winners of retained changes remain.
		if err := retention.CheckChange(request.Position); err != nil {
			return nil, err
		}
		return r.findWinners(ctx, request)
	})
}

func (r *slotReader) findWinners(ctx context.Context, request *protocol.ReadWinners) (*protocol.Winners, error) {
	response, deadline := new(protocol.Winners), time.Now().Add(winnerPageDuration)
	for _, query := range request.Queries {
		findWinner := r.findLastDeletion
		if query.IsDirectory {
			findWinner = r.findFirstFile
		}
		winner, err := findWinner(ctx, request, query)
		if err != nil {
			return nil, err
		}
		if response.Winners = append(response.Winners, winner); time.Now().After(deadline) {
			break
		}
	}
	return response, nil
}

func (r *slotReader) findLastDeletion(
	ctx context.Context, request *protocol.ReadWinners, query protocol.WinnerQuery,
) (protocol.Winner, error) {
	remaining := protocol.ReadPositions{
		Slots:         cluster.NewSlotSet(cluster.GetPathSlot(query.Path)),
		PositionQuery: protocol.PositionQuery{Path: query.Path, OnlyDeletions: true, From: 1, To: request.Position, NewestFirst: true, Limit: 1},
	}
	for remaining.To > 0 {
		page, err := r.store.ReadPositions(ctx, &remaining)
		if err != nil {
			return protocol.Winner{}, err
		}
		if remaining.To = page.Next; len(page.Positions) > 0 {
			return protocol.Winner{Position: page.Positions[0]}, nil
		}
	}
	return protocol.Winner{}, nil
}

func (r *slotReader) findFirstFile(
	ctx context.Context, request *protocol.ReadWinners, query protocol.WinnerQuery,
) (protocol.Winner, error) {
	remaining := protocol.ReadTree{Slots: request.Slots, Position: request.Position, Prefix: query.Path, After: query.After, MaxPageBytes: 1}
	for {
		page, _, err := r.store.ReadTree(ctx, &remaining)
		switch {
		case err != nil:
			return protocol.Winner{}, err
		case len(page.Files) > 0:
			return protocol.Winner{Path: page.Files[0].Path, Position: page.Files[0].Version}, nil
		case page.After == "":
			return protocol.Winner{}, nil
		}
		remaining.After = page.After
	}
}

package indexer

import (
	"context"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/indexer/turns"
)

// turnService connects the queues of contended files to the slots.
type turnService struct {
	reader *slotReader
	queues *turns.Queues
}

func newTurnService(lifetime context.Context, reader *slotReader) *turnService {
	s := &turnService{reader: reader}
	s.queues = turns.NewQueues(lifetime, s)
	return s
}

func (s *turnService) waitForTurn(ctx context.Context, request *protocol.WaitForTurn) (*protocol.Turn, error) {
	if err := change.ValidatePath(request.Path); err != nil {
		return nil, err
	}
	at := protocol.PositionSelector{Mode: protocol.AtLatest, Position: max(request.FirstPosition, 1)}
	position, err := s.reader.prepareRead(ctx, at, cluster.NewSlotSet(cluster.GetPathSlot(request.Path)))
	if err != nil {
		return nil, err
	}
	turn := new(protocol.Turn)
	return turn, transport.Suspend(ctx, func() {
		ctx, cancel := context.WithTimeout(ctx, min(request.Wait, protocol.MaxTurnWait))
		defer cancel()
		turn.Position = s.queues.WaitForTurn(ctx, turns.Request{
			Path: request.Path, Position: position, Priority: request.FirstPosition,
			StallTimeout: min(request.StallTimeout, protocol.MaxStallTimeout),
		})
	})
}

// WaitForPosition implements turns.Files.
func (s *turnService) WaitForPosition(path string, after uint64, timeout time.Duration) uint64 {
	mark := &s.reader.feedHost.positions[cluster.GetPathSlot(path)]
	mark.WaitWithTimeout(context.Background(), after+1, timeout)
	return mark.Get()
}

// GetVersion implements turns.Files.
func (s *turnService) GetVersion(ctx context.Context, path string, position uint64) (uint64, error) {
	files, _, err := s.reader.store.ReadFiles(ctx, position, []protocol.FileQuery{{Path: path}}, false)
	if err != nil {
		return 0, err
	}
	return files[0].Version, nil
}

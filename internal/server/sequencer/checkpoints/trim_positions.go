package checkpoints

import (
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
)

// SendTrimPositions needs no leader: a sequencer applies only committed checkpoints, and an old one's trim positions are lower.
func SendTrimPositions(env *controller.Environment, from protocol.Address, query *protocol.QueryFloors) {
	committed := &env.State.Committed
	if committed.Number <= query.After {
		return
	}
	positions := committed.TrimPositions[query.Shard]
	first, _ := protocol.SearchFloors(positions, query.From)
	end := min(first+env.Limits.TrimPositionPageCount, len(positions))
	page := &protocol.Floors{
		Shard: query.Shard, Checkpoint: committed.Number, CollectedGeneration: committed.CollectedGeneration,
		From: query.From, Through: committed.LastSegment, Live: positions[first:end:end], IsLast: end == len(positions),
	}
	if !page.IsLast {
		page.Through = positions[end].Segment - 1
	}
	env.Sender.Send(from, page)
}

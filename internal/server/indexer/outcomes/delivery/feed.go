package delivery

import (
	"fmt"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// HandleFeed passes the outcomes of slots in a live message to HandleOutcomes.
// If they are malformed, it returns why, and leaves them to lookups.
func (m *Machine) HandleFeed(message *protocol.Feed, slots cluster.SlotSet) error {
	outcomes, err := decodeOutcomes(message, slots)
	if err != nil {
		slots = cluster.SlotSet{}
	}
	m.HandleOutcomes(message.After.Position, message.Through.Position, slots, outcomes)
	return err
}

func decodeOutcomes(message *protocol.Feed, slots cluster.SlotSet) (outcomes []protocol.LogOutcome, err error) {
	var compact protocol.FeedOutcome
	position := message.After.Position
	for _, data := range message.Outcomes {
		for len(data) > 0 {
			if data, err = codec.DecodePrefix(data, &compact); err != nil {
				return nil, err
			}
			if position++; !slots.Contains(cluster.GetAgentSlot(string(compact.Agent))) {
				continue
			}
			outcome := change.Outcome{Status: compact.Status, Position: position}
			if len(compact.Conflicts) > 0 {
				var conflicts protocol.ConflictList
				if err := codec.Decode(compact.Conflicts, &conflicts); err != nil {
					return nil, err
				}
				outcome.Conflicts = conflicts
			}
			outcomes = append(outcomes, protocol.LogOutcome{Log: compact.Log, Sequence: compact.Sequence, Outcome: outcome})
		}
	}
	if position != message.Through.Position {
		return nil, fmt.Errorf("the feed's outcomes end at position %d, expected %d", position, message.Through.Position)
	}
	return outcomes, nil
}

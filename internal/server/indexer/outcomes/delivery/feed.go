package delivery

import (
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// HandleFeed passes the outcomes of slots in a live message to HandleOutcomes.
// If they are malformed, it returns why, and leaves them to lookups.
func (m *Machine) HandleFeed(message *protocol.Feed, slots cluster.SlotSet) error {
	outcomes, err := decodeOutcomes(message)
	if err != nil {
		slots = cluster.SlotSet{}
	}
	m.HandleOutcomes(message.After.Position, message.Through.Position, slots, outcomes)
	return err
}

func decodeOutcomes(message *protocol.Feed) (outcomes []protocol.LogOutcome, err error) {
	for _, data := range message.Outcomes {
		for len(data) > 0 {
			outcomes = append(outcomes, protocol.LogOutcome{})
			if data, err = codec.DecodePrefix(data, &outcomes[len(outcomes)-1]); err != nil {
				return nil, err
			}
		}
	}
	return outcomes, nil
}

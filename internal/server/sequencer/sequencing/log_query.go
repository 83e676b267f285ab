package sequencing

import (
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// maxLogQueryCount bounds the queries that wait for a read index. The sender repeats one that is dropped.
const maxLogQueryCount = 1 << 16

func (m *Machine) handleQueryLog(from protocol.Address, query *protocol.QueryLog) {
	if m.logQueryCount >= maxLogQueryCount || change.ValidateAgentName(query.Agent) != nil {
		return
	}
	m.logQueryCount++
	m.node.ReadIndex(func(err error) {
		m.logQueryCount--
		if err != nil {
			m.config.Sender.Send(from, &protocol.Redirect{Leader: m.node.GetLeadership().Leader})
			return
		}
		description := m.state.describeLog(query.Agent)
		description.Nonce = query.Nonce
		m.config.Sender.Send(from, description)
	})
}

func (s *state) describeLog(agent string) *protocol.LogDescription {
	log := s.logs[agent]
	if log == nil {
		return &protocol.LogDescription{}
	}
	description := &protocol.LogDescription{
		Owner:      protocol.LogOwner{Gateway: log.gateway, Epoch: log.epoch, Generation: log.generation},
		Recovering: log.hasFencedSegment(), Cut: log.getCut(),
	}
	for _, live := range log.live {
		description.Segments = append(description.Segments, live.SegmentState)
	}
	return description
}

package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/civet-labs/cutlog/internal/access/writer"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// transientPrefix starts the names of the agents that save once and close.
const transientPrefix = "transient-"

func formatAgent(index int) string { return fmt.Sprint("agent-", index) }

func (m *clientMachine) runWorkload() {
	s := m.process.simulation
	if s.isHealed {
		return
	}
	m.process.scheduleLocal(s.drawDuration(s.scenario.saveGap/20, s.scenario.saveGap), m.runWorkload)
	logs := m.advanceTransientAgents()
	writable := slices.DeleteFunc(slices.Clone(logs), func(log *writer.Log) bool { return !log.IsWritable() })
	switch {
	case len(logs) < 2*maxAgentCount && s.drawChance(s.scenario.reopenRate),
		len(logs) == 0 && (s.now < 200*time.Millisecond || s.drawChance(0.05)):
		m.openAgent(formatAgent(s.random.IntN(s.scenario.agentCount)), &openRequest{isTakeover: s.drawChance(0.3)})
	case len(m.ListLogs()) < 4*maxAgentCount && s.drawChance(s.scenario.churnRate):
		m.openAgent(fmt.Sprint(transientPrefix, s.eventCount), new(openRequest))
	case len(writable) == 0:
	case s.drawChance(s.scenario.reopenRate / 4):
		drawElement(s, writable).Release(m.process.getClock())
	default:
		log := drawElement(s, writable)
		for range drawElement(s, []int{1, 1, 1, 2, 5}) {
			m.submitSave(log)
		}
	}
}

// advanceTransientAgents returns the logs of the other agents.
func (m *clientMachine) advanceTransientAgents() (others []*writer.Log) {
	for _, log := range m.ListLogs() {
		if !strings.HasPrefix(log.GetAgent(), transientPrefix) {
			others = append(others, log)
		} else if log.IsWritable() {
			m.submitSave(log)
			log.Release(m.process.getClock())
		}
	}
	return others
}

// falsifyEnd models a broken writer, which claims records that are not acknowledged, or that it never appended.
func (s *simulation) falsifyEnd(message protocol.Message) protocol.Message {
	switch original := message.(type) {
	case *protocol.RelayRequest:
		if original.Client == 0 {
			return &protocol.RelayRequest{Sequencer: original.Sequencer, Request: s.falsifyEnd(original.Request)}
		}
	case *protocol.ReleaseSegment:
		if falsified := *original; s.drawChance(s.scenario.falseEndRate) {
			falsified.End += 1 + s.random.Uint64N(5)
			return &falsified
		}
	case *protocol.OpenSegment:
		if falsified := *original; s.drawChance(s.scenario.falseEndRate) {
			falsified.End += 1 + s.random.Uint64N(5)
			return &falsified
		}
	}
	return message
}

func (s *simulation) saveOnEveryLog() {
	for _, p := range s.clients {
		if m, isRunning := p.machine.(*clientMachine); isRunning {
			p.execute(func() {
				for _, log := range m.ListLogs() {
					if log.IsWritable() {
						m.submitSave(log)
					}
				}
			})
		}
	}
}

// reopenEveryAgent shows that each log can still be opened and saved to.
func (s *simulation) reopenEveryAgent() {
	for _, earlier := range s.finalOpens {
		earlier.isFinal = false
	}
	s.finalOpens = nil
	s.startClient()
	p := s.clients[len(s.clients)-1]
	p.execute(func() {
		for index := range s.scenario.agentCount {
			s.finalOpens = append(s.finalOpens, &openRequest{isFinal: true})
			p.machine.(*clientMachine).openAgent(formatAgent(index), s.finalOpens[index])
		}
	})
}

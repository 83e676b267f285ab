package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/access/writer"
)

func formatAgent(index int) string { return fmt.Sprint("agent-", index) }

func (m *clientMachine) runWorkload() {
	s := m.process.simulation
	if s.isHealed {
		return
	}
	m.process.scheduleLocal(s.drawDuration(s.scenario.saveGap/20, s.scenario.saveGap), m.runWorkload)
	logs := m.ListLogs()
	writable := slices.DeleteFunc(slices.Clone(logs), func(log *writer.Log) bool { return !log.IsWritable() })
	switch {
	case len(logs) < 2*maxAgentCount && s.drawChance(s.scenario.reopenRate) || len(logs) == 0 && (s.now < 200*time.Millisecond || s.drawChance(0.05)):
		m.openAgent(formatAgent(s.random.IntN(s.scenario.agentCount)), &openRequest{isTakeover: s.drawChance(0.3)})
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

// reopenEveryAgent shows that each log can still be opened and saved to.
func (s *simulation) reopenEveryAgent() {
	s.startClient()
	p := s.clients[len(s.clients)-1]
	p.execute(func() {
		for index := range s.scenario.agentCount {
			p.machine.(*clientMachine).openAgent(formatAgent(index), &openRequest{isFinal: true})
		}
	})
}

package promises

import (
	"fmt"
	"sort"
	"strings"
	"time"
)

// suspension is one `agent suspend` of the names with prefix, and its `resume`.
type suspension struct {
	prefix string
	// The times are those of the request to suspend, of its response, of the request to resume, and of its response.
	startTime, suspendedTime, resumeTime, endTime time.Time
	lastSequences                                 map[string]uint64
	// head was read between suspendedTime and resumeTime.
	head uint64
}

// mayBeSuspended reports whether a suspension of agent overlaps the interval.
func (r *recorder) mayBeSuspended(agent string, from, to time.Time) bool {
	for _, s := range r.suspensions {
		if strings.HasPrefix(agent, s.prefix) && s.startTime.Before(to) && from.Before(s.endTime) {
			return true
		}
	}
	return false
}

// checkSuspension requires that the printed sequences were the last, and that no open or new save succeeded before the resume.
func (r *recorder) checkSuspension(m *model, s *suspension) error {
	for agent, record := range r.agents {
		if agent == "" || !strings.HasPrefix(agent, s.prefix) {
			continue
		}
		positions := m.positions[agent]
		count := sort.Search(len(positions), func(index int) bool { return positions[index] > s.head })
		if uint64(count) != s.lastSequences[agent] {
			return fmt.Errorf("suspended agent %s has %d changes at position %d, expected %d", agent, count, s.head, s.lastSequences[agent])
		}
		for _, open := range record.opens {
			if open.err == nil && open.before.time.After(s.suspendedTime) && open.endTime.Before(s.resumeTime) {
				return fmt.Errorf("suspended agent %s was opened in epoch %d", agent, open.epoch)
			}
		}
	}
	for _, save := range r.saves {
		if agent := save.proposed.agent; strings.HasPrefix(agent, s.prefix) && save.endTime.Before(s.resumeTime) &&
			save.receipt.Sequence > s.lastSequences[agent] {
			return fmt.Errorf("suspended agent %s got the receipt %v after its last sequence %d", agent, save.receipt, s.lastSequences[agent])
		}
	}
	return nil
}

// suspendAgents suspends some agents, or all, for up to maxDuration.
func (g *generator) suspendAgents(maxDuration time.Duration) {
	r := g.run
	s := &suspension{prefix: selectElement(g, "", "http-", "shared-", "go-", "implicit-", "proxy-"), startTime: time.Now()}
	output, _ := r.repeatCommand("agent", "suspend", s.prefix+"*")
	s.suspendedTime, s.lastSequences = time.Now(), map[string]uint64{}
	var summaries []struct {
		Agent        string
		LastSequence uint64 `json:"last_sequence"`
	}
	if err := decodeLines(output, &summaries); err != nil {
		r.recorder.reportViolation("agent suspend: %v", err)
	}
	for _, summary := range summaries {
		s.lastSequences[summary.Agent] = summary.LastSequence
	}
	g.sleepUpTo(maxDuration)
	s.head, s.resumeTime = r.readCommandPosition("head"), time.Now()
	r.repeatCommand("agent", "resume", s.prefix+"*")
	s.endTime = time.Now()
	r.recorder.runLocked(func() { r.recorder.suspensions = append(r.recorder.suspensions, s) })
}

package logtable

import (
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	// A page of agents ends with the page of logs that reaches one of these limits.
	maxListedAgentCount = 4096
	maxScannedLogCount  = 1 << 16
)

// ListAgents serves query, without regard to its MinPosition. It loads no log into memory.
func (t *Table) ListAgents(query *protocol.AgentQuery) (*protocol.AgentPage, error) {
	listed := new(protocol.AgentPage)
	for index := getPageIndex(query.First); ; index++ {
		logs, isLast, err := t.readCurrentPage(index)
		if err != nil {
			return nil, err
		}
		first := protocol.LogID(index * pageLength)
		for offset := range logs {
			if log := &logs[offset]; log.Sequence != 0 && first+protocol.LogID(offset) >= query.First && query.Pattern.Matches(log.Agent) {
				listed.Agents = append(listed.Agents,
					protocol.AgentActivity{Agent: log.Agent, Sequence: log.Sequence, Position: log.Position, Activity: log.Activity})
			}
		}
		if isLast {
			return listed, nil
		}
		if next := first + pageLength; len(listed.Agents) >= maxListedAgentCount || next-query.First >= maxScannedLogCount {
			listed.Next = next
			return listed, nil
		}
	}
}

// readCurrentPage returns a page with the logs in memory written over it.
func (t *Table) readCurrentPage(index int) (_ *page, isLast bool, _ error) {
	var current page
	var isKnown [pageLength]bool
	needsDisk := false
	t.mutex.Lock()
	for offset := range current {
		current[offset], isKnown[offset] = t.find(protocol.LogID(index*pageLength + offset))
		needsDisk = needsDisk || !isKnown[offset]
	}
	pages, err := t.pages, t.err
	isLast = index >= max(getPageIndex(t.maxID), pages.getPageCount()-1)
	t.mutex.Unlock()
	if err != nil || !needsDisk {
		return &current, isLast, err
	}
	stored, err := pages.readPage(index)
	for offset := range current {
		if isKnown[offset] {
			stored[offset] = current[offset]
		}
	}
	return stored, isLast, err
}

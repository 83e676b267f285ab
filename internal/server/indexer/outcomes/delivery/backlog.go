package delivery

import (
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// TickInterval is the period of Machine.Tick, which retries after a full connection or a failed lookup.
const TickInterval = 20 * time.Millisecond

const (
	// One step serves about maxStepWork cursors and outcomes, and one subscriber's turn maxTurnWork, because new outcomes wait meanwhile.
	maxStepWork, maxTurnWork = 4096, 1024
	// One connection cannot take every lookup.
	maxLookupCount, maxLookupsPerConnection = 4096, 1024
)

// Lookup asks the host for the next outcomes of one subscription. Each subscription has its
// own, so a group of indexers that is down delays only those that need its slots.
type Lookup struct {
	protocol.LogCursor
	// Receipts, if set, are those of the sequences from Next on, and only their conflicts are missing.
	// Otherwise the host reads the receipts from the agent's slot, at Position.
	Receipts []protocol.StoredReceipt
	Position uint64

	subscription *subscription
}

func (m *Machine) markBehind(marked *subscription) {
	wasBehind, client := marked.isBehind, marked.subscriber
	if marked.isBehind = true; wasBehind || marked.isLookingUp {
		return
	}
	if client.behind = append(client.behind, marked); !client.isScheduled {
		client.isScheduled, m.ready = true, append(m.ready, client)
	}
}

// IsBusy reports whether Tick has work.
func (m *Machine) IsBusy() bool { return len(m.ready)+len(m.delayed) > 0 }

// Tick continues to serve the subscriptions that are behind.
func (m *Machine) Tick() {
	for _, client := range m.delayed {
		client.mustWait = false
	}
	m.ready, m.delayed = append(m.ready, m.delayed...), nil
	m.serveBacklog()
}

func (m *Machine) serveBacklog() {
	for work := 0; m.hasFeed && len(m.ready) > 0 && work < maxStepWork; {
		client := m.ready[0]
		m.ready = m.ready[1:]
		for turnEnd := work + maxTurnWork; len(client.behind) > 0 && !client.mustWait && work < turnEnd; work++ {
			served := client.behind[0]
			if client.behind, served.isBehind = client.behind[1:], false; served.isActive() {
				work += m.serveSubscription(served)
			}
		}
		switch m.sendBatches(); {
		case len(client.behind) == 0:
			client.isScheduled = false
		case client.mustWait:
			m.delayed = append(m.delayed, client)
		default:
			m.ready = append(m.ready, client)
		}
	}
}

// serveSubscription batches the next outcomes that memory has in full, or else starts a lookup.
func (m *Machine) serveSubscription(served *subscription) (receiptCount int) {
	receipts, isKnown := m.recent.listReceipts(served.log, served.queuedNext, protocol.MaxReceiptsPerCursor)
	receiptCount = len(receipts)
	for ; len(receipts) > 0 && receipts[0].Status != change.StatusConflict; receipts = receipts[1:] {
		m.addToBatch(served, change.Outcome{Status: receipts[0].Status, Position: receipts[0].Position})
	}
	switch client := served.subscriber; {
	case isKnown && len(receipts) == 0:
		if receiptCount == protocol.MaxReceiptsPerCursor {
			m.markBehind(served)
		}
	case m.lookupCount >= maxLookupCount || client.lookupCount >= maxLookupsPerConnection:
		client.mustWait = true
		m.markBehind(served)
	default:
		served.isLookingUp, m.lookupCount, client.lookupCount = true, m.lookupCount+1, client.lookupCount+1
		cursor := protocol.LogCursor{Log: served.log, Next: served.queuedNext, Agent: served.agent}
		m.config.StartLookup(&Lookup{cursor, receipts, m.recent.position, served})
	}
	return receiptCount
}

// FinishLookup takes the outcomes of consecutive sequences from lookup.Next on.
// Without an error, no outcomes means that none was published at lookup.Position.
func (m *Machine) FinishLookup(lookup *Lookup, outcomes []change.Outcome, err error) {
	served := lookup.subscription
	client, mayBeBehind := served.subscriber, served.isBehind || len(outcomes) > 0 || err != nil
	served.isLookingUp, served.isBehind, m.lookupCount, client.lookupCount = false, false, m.lookupCount-1, client.lookupCount-1
	if !served.isActive() || !mayBeBehind {
		return
	}
	for offset, outcome := range outcomes {
		if served.queuedNext == lookup.Next+uint64(offset) {
			m.addToBatch(served, outcome)
		}
	}
	client.mustWait = client.mustWait || err != nil
	m.markBehind(served)
	m.sendBatches()
	m.serveBacklog()
}

package sim

import (
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/indexer/outcomes/delivery"
)

// This file is a model of outcomes.Service: receipts come from memory or from the agent's slot, and the rest from a resolver.

func (m *indexerMachine) fetchReceipts(agent string, next, position uint64, finish func([]protocol.StoredReceipt, error)) {
	p, slot, source := m.process, cluster.GetAgentSlot(agent), m.process.address.GetNode()
	if !m.getFeedStatus().CurrentSlots.Contains(slot) || !m.storage.slots[slot].isReadable(position) {
		source = p.chooseNode(p.views.Get().GetSlotOwner(slot).Members)
	}
	p.fetchSlot(source, slot, position, func(stored storedSlot, err error) { finish(stored.listReceipts(agent, next, position), err) })
}

func (m *indexerMachine) startLookup(lookup *delivery.Lookup) {
	fetchOutcomes := func(receipts []protocol.StoredReceipt, err error) {
		if len(receipts) == 0 {
			m.outcomes.FinishLookup(lookup, nil, err)
			return
		}
		receipts = receipts[:min(len(receipts), m.process.simulation.scenario.limits.lookupReceiptCount)]
		m.process.fetchHistory(receipts[len(receipts)-1].Position, func(history []change.Published, err error) {
			var found []change.Outcome
			for index := 0; err == nil && index < len(receipts); index++ {
				found = append(found, history[receipts[index].Position-1].Outcome)
			}
			m.outcomes.FinishLookup(lookup, found, err)
		})
	}
	if len(lookup.Receipts) > 0 {
		fetchOutcomes(lookup.Receipts, nil)
	} else {
		m.fetchReceipts(lookup.Agent, lookup.Next, lookup.Position, fetchOutcomes)
	}
}

// handleQueryChange ignores query.Wait.
func (m *indexerMachine) handleQueryChange(from protocol.Address, query *protocol.QueryChange) {
	respond := func(receipts []protocol.StoredReceipt, err error) {
		if len(receipts) == 0 || receipts[0].Position == 0 {
			if err == nil && !m.getFeedStatus().IsLagging() {
				m.process.Send(from, &protocol.ChangeState{Nonce: query.Nonce})
			}
			return
		}
		m.process.fetchHistory(receipts[0].Position, func(history []change.Published, err error) {
			if err == nil {
				published := &history[receipts[0].Position-1]
				m.process.Send(from, protocol.NewChangeState(query.Nonce, published.Outcome, &published.Header, published.Segment))
			}
		})
	}
	if receipt, isKnown := m.outcomes.FindReceipt(query.Agent, query.Sequence); isKnown {
		respond([]protocol.StoredReceipt{receipt}, nil)
	} else {
		m.fetchReceipts(query.Agent, query.Sequence, m.outcomes.GetPosition(), respond)
	}
}

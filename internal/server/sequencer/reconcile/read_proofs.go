package reconcile

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
)

// readProofs collects the proofs of indexers and resolvers. A proof counts only in its round, which ends
// at the deadline or with the view. Older proofs stay in the maps, because they show the progress.
type readProofs struct {
	*controller.Term
	nonce, viewVersion uint64
	// position was the head when the round began.
	position  uint64
	deadline  time.Duration
	slots     map[cluster.NodeID]protocol.SlotProof
	histories map[cluster.NodeID]protocol.HistoryProof
	// These nodes' proofs have been looked up since the last requests. So a cluster without a transition sends no request.
	awaitedIndexers, awaitedResolvers []cluster.NodeID
}

func newReadProofs(current *controller.Term) *readProofs {
	return &readProofs{Term: current, slots: map[cluster.NodeID]protocol.SlotProof{}, histories: map[cluster.NodeID]protocol.HistoryProof{}}
}

func (p *readProofs) isReadRoundOpen() bool {
	return p.Now < p.deadline && p.viewVersion == p.State.View.Version
}

func (p *readProofs) requestReadProofs() {
	if len(p.awaitedIndexers)+len(p.awaitedResolvers) > 0 && !p.isReadRoundOpen() {
		p.nonce, p.viewVersion = p.Random.Uint64(), p.State.View.Version
		p.position, p.deadline = p.State.LastPosition, p.Now+ProofTimeout
	}
	for _, id := range p.awaitedIndexers {
		p.Sender.Send(protocol.AddressOf(id), &protocol.RequestSlotProof{Nonce: p.nonce, Position: p.position})
	}
	for _, id := range p.awaitedResolvers {
		p.Sender.Send(protocol.AddressOf(id), &protocol.RequestHistoryProof{Nonce: p.nonce})
	}
	p.awaitedIndexers, p.awaitedResolvers = nil, nil
}

func (p *readProofs) handleReadProof(from cluster.NodeID, message protocol.Message) {
	switch proof := message.(type) {
	case *protocol.SlotProof:
		p.slots[from] = *proof
	case *protocol.HistoryProof:
		p.histories[from] = *proof
	}
}

func (p *readProofs) isProofCurrent(id cluster.NodeID, nonce uint64, boot protocol.BootID) bool {
	return p.isReadRoundOpen() && nonce == p.nonce && boot == p.Peers.GetPeer(id).Boot
}

func appendOnce(ids []cluster.NodeID, id cluster.NodeID) []cluster.NodeID {
	if slices.Contains(ids, id) {
		return ids
	}
	return append(ids, id)
}

// hasProvedSlots also schedules a request to the indexer.
func (p *readProofs) hasProvedSlots(indexer cluster.NodeID, slots cluster.SlotSet) bool {
	p.awaitedIndexers = appendOnce(p.awaitedIndexers, indexer)
	proof := p.slots[indexer]
	return p.isProofCurrent(indexer, proof.Nonce, proof.Boot) && proof.ViewVersion == p.State.View.Version && proof.Slots.ContainsAll(slots)
}

// hasProvedHistory also schedules a request to the resolver.
func (p *readProofs) hasProvedHistory(resolver cluster.NodeID) bool {
	p.awaitedResolvers = appendOnce(p.awaitedResolvers, resolver)
	proof := p.histories[resolver]
	return p.isProofCurrent(resolver, proof.Nonce, proof.Boot) && proof.Position >= p.position
}

// partitionNodes calls matches for every node.
func partitionNodes(ids []cluster.NodeID, matches func(cluster.NodeID) bool) (matching, others []cluster.NodeID) {
	for _, id := range ids {
		if matches(id) {
			matching = append(matching, id)
		} else {
			others = append(others, id)
		}
	}
	return matching, others
}

// canSucceed reports whether the proved nodes replace the one leaving: they are as redundant as the
// candidates can be. A node that is down adds no redundancy, so one proof is enough to remove it.
func (p *readProofs) canSucceed(leaving cluster.NodeID, proved, candidates []cluster.NodeID) bool {
	return len(proved) > 0 && (p.areAsRedundant(proved, candidates) || p.Peers.IsDown(leaving))
}

func (p *readProofs) areAsRedundant(proved, candidates []cluster.NodeID) bool {
	view := p.State.View
	return len(proved) >= min(len(candidates), cluster.MinGroupHostCount) &&
		len(view.ListHosts(proved)) >= min(len(view.ListHosts(candidates)), cluster.MinGroupHostCount)
}

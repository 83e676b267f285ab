package sequencing

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// readProofs collects the proofs of indexers and resolvers. A proof counts only in its round, which ends
// at the deadline or with the view. Older proofs stay in the maps, because they show the progress.
type readProofs struct {
	nonce, viewVersion uint64
	// position was the head when the round began.
	position  uint64
	deadline  time.Duration
	slots     map[cluster.NodeID]protocol.SlotProof
	histories map[cluster.NodeID]protocol.HistoryProof
	// These nodes' proofs have been looked up since the last requests. So a cluster without a transition sends no request.
	awaitedIndexers, awaitedResolvers []cluster.NodeID
}

func newReadProofs() readProofs {
	return readProofs{slots: map[cluster.NodeID]protocol.SlotProof{}, histories: map[cluster.NodeID]protocol.HistoryProof{}}
}

func (l *leader) isReadRoundOpen() bool {
	return l.now < l.readProofs.deadline && l.readProofs.viewVersion == l.state.view.Version
}

func (l *leader) requestReadProofs() {
	round := &l.readProofs
	if len(round.awaitedIndexers)+len(round.awaitedResolvers) > 0 && !l.isReadRoundOpen() {
		round.nonce, round.viewVersion = l.config.Random.Uint64(), l.state.view.Version
		round.position, round.deadline = l.state.lastPosition, l.now+proofTimeout
	}
	for _, id := range round.awaitedIndexers {
		l.config.Sender.Send(protocol.AddressOf(id), &protocol.RequestSlotProof{Nonce: round.nonce, Position: round.position})
	}
	for _, id := range round.awaitedResolvers {
		l.config.Sender.Send(protocol.AddressOf(id), &protocol.RequestHistoryProof{Nonce: round.nonce})
	}
	round.awaitedIndexers, round.awaitedResolvers = nil, nil
}

func (l *leader) handleReadProof(from cluster.NodeID, message protocol.Message) {
	switch proof := message.(type) {
	case *protocol.SlotProof:
		l.readProofs.slots[from] = *proof
	case *protocol.HistoryProof:
		l.readProofs.histories[from] = *proof
	}
}

func (l *leader) isProofCurrent(id cluster.NodeID, nonce uint64, boot protocol.BootID) bool {
	return l.isReadRoundOpen() && nonce == l.readProofs.nonce && boot == l.getPeer(id).boot
}

func appendOnce(ids []cluster.NodeID, id cluster.NodeID) []cluster.NodeID {
	if slices.Contains(ids, id) {
		return ids
	}
	return append(ids, id)
}

// hasProvedSlots also schedules a request to the indexer.
func (l *leader) hasProvedSlots(indexer cluster.NodeID, slots cluster.SlotSet) bool {
	l.readProofs.awaitedIndexers = appendOnce(l.readProofs.awaitedIndexers, indexer)
	proof := l.readProofs.slots[indexer]
	return l.isProofCurrent(indexer, proof.Nonce, proof.Boot) && proof.ViewVersion == l.state.view.Version && proof.Slots.ContainsAll(slots)
}

// hasProvedHistory also schedules a request to the resolver.
func (l *leader) hasProvedHistory(resolver cluster.NodeID) bool {
	l.readProofs.awaitedResolvers = appendOnce(l.readProofs.awaitedResolvers, resolver)
	proof := l.readProofs.histories[resolver]
	return l.isProofCurrent(resolver, proof.Nonce, proof.Boot) && proof.Position >= l.readProofs.position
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
func (l *leader) canSucceed(leaving cluster.NodeID, proved, candidates []cluster.NodeID) bool {
	return len(proved) > 0 && (l.areAsRedundant(proved, candidates) || l.isDown(leaving))
}

func (l *leader) areAsRedundant(proved, candidates []cluster.NodeID) bool {
	view := l.state.view
	return len(proved) >= min(len(candidates), cluster.MinGroupHostCount) &&
		len(view.ListHosts(proved)) >= min(len(view.ListHosts(candidates)), cluster.MinGroupHostCount)
}

package feed

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	maxConcurrentCopyCount = 2
	// A copy transfers the whole slot, so it is used only if at least 1/copySpeedup of the history is missing.
	copySpeedup                    = 5
	minCopyBackoff, maxCopyBackoff = 2 * time.Second, time.Minute
)

type copyFailure struct{ backoff, retryTime time.Duration }

// copyTable tracks the slots that are being copied from peers.
type copyTable struct {
	slots cluster.SlotSet
	peers [cluster.SlotCount]cluster.NodeID
	// failures has the peers whose last copy failed.
	failures map[cluster.NodeID]copyFailure
	// No copy starts before resumeTime.
	resumeTime time.Duration
}

func (m *Machine) isWorthCopying(slot cluster.Slot) bool {
	livePosition := m.streams[protocol.LiveLane].head.Position
	return m.slots.heads[slot].Position+max(m.config.MinCopyLag, livePosition/copySpeedup) <= livePosition
}

// listPeers returns the members of the slot's owner, in an order that spreads the slots over them.
func (m *Machine) listPeers(slot cluster.Slot) []cluster.NodeID {
	members := m.view.GetSlotOwner(slot).Members
	first := (int(slot) + int(m.config.Self)) % max(len(members), 1)
	return slices.DeleteFunc(slices.Concat(members[first:], members[:first]), func(id cluster.NodeID) bool { return id == m.config.Self })
}

// startCopies returns those of behind that are being copied, or wait for their turn. No slot
// waits for a peer that has failed, so copies that always fail do not starve the catch-up stream.
func (m *Machine) startCopies(now time.Duration, behind cluster.SlotSet) (reserved cluster.SlotSet) {
	for slot := range behind.Intersect(m.slots.assigned).All() {
		if now < m.copies.resumeTime || !m.isWorthCopying(slot) {
			continue
		}
		for _, peer := range m.listPeers(slot) {
			failure, hasFailed := m.copies.failures[peer]
			canStart := now >= failure.retryTime && m.copies.slots.Len() < maxConcurrentCopyCount
			if canStart {
				m.copies.slots.Add(slot)
				m.copies.peers[slot] = peer
				m.config.Host.StartCopy(slot, peer)
			}
			if canStart || !hasFailed {
				reserved.Add(slot)
				break
			}
		}
	}
	return reserved
}

// FinishCopy ends the work of Host.StartCopy. head is the slot's head now, whether or not the copy failed with err.
func (m *Machine) FinishCopy(now time.Duration, slot cluster.Slot, head change.Head, err error) {
	m.copies.slots.Remove(slot)
	m.slots.heads[slot] = head
	peer := m.copies.peers[slot]
	if failure := m.copies.failures[peer]; err == nil && !m.isWorthCopying(slot) {
		delete(m.copies.failures, peer)
	} else if now >= failure.retryTime {
		backoff := min(max(2*failure.backoff, minCopyBackoff), maxCopyBackoff)
		m.copies.failures[peer] = copyFailure{backoff, now + backoff}
	}
	m.Tick(now)
}

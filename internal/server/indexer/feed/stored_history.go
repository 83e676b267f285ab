package feed

import (
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// The live stream starts on the first resolver that responds. If the stored slots have another resolver's history,
// and no majority outvotes either, they can never join it. The live stream then moves to their history.

// disputedHead is a head of the slots that the live stream's source has contradicted. A majority has until voteDeadline to outvote it.
type disputedHead struct {
	head         change.Head
	voteDeadline time.Duration
	// holder, unless 0, is a resolver that has head.
	holder cluster.NodeID
}

// needsStoredHistory reports whether the live stream feeds no slot, while some remain at the disputed head.
func (m *Machine) needsStoredHistory(now time.Duration) bool {
	disputed := m.slots.disputed
	return disputed != nil && now >= disputed.voteDeadline && m.slots.current.IsEmpty() &&
		!m.slots.planFrom(m.getIdleSlots(), disputed.head).slots.IsEmpty()
}

// recordHolder takes evidence that resolver has head.
func (d *disputedHead) recordHolder(resolver cluster.NodeID, head change.Head) {
	if d != nil && head == d.head {
		d.holder = resolver
	}
}

// followStoredHistory restarts the live stream at last, the newest head of resolver, if that continues the stored history.
func (m *Machine) followStoredHistory(now time.Duration, resolver cluster.NodeID, last change.Head) {
	if m.slots.disputed.recordHolder(resolver, last); !m.needsStoredHistory(now) || resolver != m.slots.disputed.holder {
		return
	}
	for _, candidate := range m.sources.resolvers {
		candidate.isDiverged = candidate.id != resolver
	}
	m.slots.disputed = nil
	m.resetLiveStream(last)
	m.startStream(now, &m.streams[protocol.LiveLane], resolver)
	m.planStreams(now)
}

package node

import (
	"sync"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// acknowledgements counts the heartbeats to each sequencer since its last acknowledgement.
type acknowledgements struct {
	mutex  sync.Mutex
	counts map[cluster.NodeID]uint32
}

// countHeartbeat returns the count, including the new heartbeat.
func (a *acknowledgements) countHeartbeat(sequencer cluster.NodeID) uint32 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.counts == nil {
		a.counts = map[cluster.NodeID]uint32{}
	}
	a.counts[sequencer] = min(a.counts[sequencer]+1, protocol.MaxUnacknowledgedCount)
	return a.counts[sequencer]
}

func (a *acknowledgements) resetCount(sequencer cluster.NodeID) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	delete(a.counts, sequencer)
}

func (a *acknowledgements) isRecent(sequencer cluster.NodeID) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.counts[sequencer] < protocol.MaxUnacknowledgedCount
}

package consensus

import (
	"encoding/binary"
	"math"

	"go.etcd.io/raft/v3"
)

// readQueue batches ReadIndex calls: all that arrive during one round of heartbeats share the next.
type readQueue struct {
	queued, inFlight, failed []func(error)
	// batchNumber identifies inFlight, which waits for entry readIndex.
	batchNumber uint64
	readIndex   uint64
}

func (q *readQueue) confirmBatch(states []raft.ReadState) {
	for _, state := range states {
		if binary.BigEndian.Uint64(state.RequestCtx) == q.batchNumber {
			q.readIndex = state.Index
		}
	}
}

func (q *readQueue) requeueBatch() { q.queued, q.inFlight = append(q.inFlight, q.queued...), nil }

func (q *readQueue) failAll() {
	q.requeueBatch()
	q.failed, q.queued = append(q.failed, q.queued...), nil
}

// ReadIndex calls done from Process: with nil once the application reflects every
// command committed before this call, or with ErrNotLeader. Calls are batched.
func (n *Node) ReadIndex(done func(error)) {
	if n.leadership.Leader == n.config.Self {
		n.reads.queued = append(n.reads.queued, done)
	} else {
		n.reads.failed = append(n.reads.failed, done)
	}
}

func (q *readQueue) submitReads(raw *raft.RawNode) {
	if len(q.queued) > 0 && len(q.inFlight) == 0 {
		q.inFlight, q.queued = q.queued, nil
		q.batchNumber++
		q.readIndex = math.MaxUint64
		raw.ReadIndex(binary.BigEndian.AppendUint64(nil, q.batchNumber))
	}
}

func (q *readQueue) completeReads(appliedIndex uint64) {
	var confirmed, failed []func(error)
	failed, q.failed = q.failed, nil
	if q.readIndex <= appliedIndex {
		confirmed, q.inFlight = q.inFlight, nil
	}
	for _, done := range failed {
		done(ErrNotLeader)
	}
	for _, done := range confirmed {
		done(nil)
	}
}

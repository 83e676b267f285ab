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

func (n *Node) submitReads() {
	queue := &n.reads
	if len(queue.queued) > 0 && len(queue.inFlight) == 0 && n.leadership.IsLeading {
		queue.inFlight, queue.queued = queue.queued, nil
		queue.batchNumber++
		queue.readIndex = math.MaxUint64
		n.raw.ReadIndex(binary.BigEndian.AppendUint64(nil, queue.batchNumber))
	}
}

func (n *Node) completeReads() {
	if n.err != nil {
		return
	}
	var confirmed, failed []func(error)
	failed, n.reads.failed = n.reads.failed, nil
	if n.reads.readIndex <= n.applied.entry.Index {
		confirmed, n.reads.inFlight = n.reads.inFlight, nil
	}
	for _, done := range failed {
		done(ErrNotLeader)
	}
	for _, done := range confirmed {
		done(nil)
	}
}

package replica

import (
	"cmp"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/round"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// Under load, a writer sends each record to one replica, its relay. That forwards the records of all its writers in one batch
// for each flush, and responds once two replicas have acknowledged. It retransmits nothing: the writer asks the replicas
// directly about a late record, and a replica pulls a durable one that it lacks (journal/append-relay.md).
const (
	// A server offers to relay from startRelayReadCount reads of appends in a flush interval, and until they fall below
	// stopRelayReadCount. With fewer, the batches would cost more packets than they save. Forwarding
	// protocol.MaxRelayedRecordBytes cancels the gain of one read, so a few clients that fill their packets send directly.
	startRelayReadCount, stopRelayReadCount = 6, 4
	// maxRelayBatchBytes keeps a batch off the transport's bulk connection.
	maxRelayBatchBytes = 128 << 10
	// maxCollectedTails bounds the acknowledgements of one segment that wait at its relay.
	maxCollectedTails = 256
)

// route is the path of a segment's acknowledgements.
type route struct {
	// relay is 0 for the writer's own connection. It may be this server.
	relay cluster.NodeID
	// sequence is the highest of any append. That append selects the route, so the replicas agree in whichever order appends arrive.
	sequence uint64

	// collected has the acknowledgements that this server has not yet passed to the writer, in the order of their arrival.
	collected []protocol.RelayedTail
	// tails has the highest that was collected of each replica, and quorumTail the highest of two that was passed on.
	tails      [cluster.ReplicaCount]uint64
	quorumTail uint64
}

// setRoute follows an append of sequence that came through relay, or directly if that is 0. A query has the route's own sequence.
func (a *acknowledger) setRoute(s *segment, relay cluster.NodeID, sequence uint64) {
	if sequence > s.route.sequence || sequence == s.route.sequence && relay == 0 {
		s.route.relay, s.route.sequence = relay, sequence
		a.passCollectedIfDue(s)
	}
}

func (a *acknowledger) collectTail(s *segment, replica cluster.NodeID, signed protocol.SignedTail) {
	if index := s.FindReplica(replica); index >= 0 {
		s.route.collected = append(s.route.collected, protocol.RelayedTail{Replica: replica, SignedTail: signed})
		s.route.tails[index] = max(s.route.tails[index], signed.Tail)
		a.passCollectedIfDue(s)
	}
}

func (r *route) computeQuorumTail() uint64 {
	tails := r.tails
	slices.Sort(tails[:])
	return tails[cluster.ReplicaCount-cluster.Quorum]
}

// passCollectedIfDue retains acknowledgements that cannot make a further record durable, if the writer will get another message.
func (a *acknowledger) passCollectedIfDue(s *segment) {
	isDue := true
	switch s.route.relay {
	case a.config.Self:
		isDue = s.route.computeQuorumTail() > s.route.quorumTail
	case 0:
		isDue = slices.Max(s.route.tails[:]) > s.route.quorumTail
	}
	if isDue || len(s.route.collected) >= maxCollectedTails {
		a.passCollected(s)
	}
}

func (a *acknowledger) passCollected(s *segment) {
	if len(s.route.collected) > 0 && s.writer != 0 {
		message := a.ensureMessage(s.writer)
		message.Relayed = append(message.Relayed, s.route.collected...)
	}
	s.route.collected, s.route.quorumTail = s.route.collected[:0], s.route.computeQuorumTail()
}

func (r *Replica) handleRelayBatch(now time.Duration, from cluster.NodeID, batch *protocol.RelayBatch, validations []Validation) {
	if p := r.peers.findPeer(protocol.AddressOf(from)); p != nil {
		p.backlog.addBatch(now, time.Duration(batch.SentAt))
	}
	for _, signed := range batch.Tails {
		if s := r.segments.byID[signed.Segment]; s != nil {
			r.acknowledger.collectTail(s, from, signed)
		}
	}
	// The sender may have accepted a token that this server would refuse.
	if int(batch.RevokedTokenCount) < len(r.Views.Get().RevokedTokens) {
		return
	}
	r.batcher.readCount += int(batch.ReadCount)
	for index := range batch.Appends {
		message := &batch.Appends[index]
		s, _, _ := r.authorizeAppend(message)
		// The writer sends a record through a relay only once, so it has had a response to one that came earlier by another route.
		if s == nil || s.FindReplica(from) < 0 || message.Record.Sequence <= min(s.route.sequence, s.submitted) {
			continue
		}
		r.acknowledger.setRoute(s, from, message.Record.Sequence)
		r.admitRecord(now, s, cmp.Or(s.writer, s.sealedWriter), &message.Record, validations[index])
	}
}

// relayQueue holds what waits for the next batch to each peer.
type relayQueue struct {
	config  *Config
	batches []queuedBatch
	// full has the batches that leave at the end of the current step.
	full []queuedBatch
	// sendAt is valid while batches is not empty.
	sendAt time.Duration
	// hasAppends and hasTails describe what the current step has queued.
	hasAppends, hasTails bool
	// relayedCount counts the records that were queued.
	relayedCount uint64
}

type queuedBatch struct {
	to        cluster.NodeID
	message   *protocol.RelayBatch
	byteCount int
	// hasCountedRead means that ReadCount includes the current step.
	hasCountedRead bool
}

// reserveBytes returns the batch for a peer.
func (q *relayQueue) reserveBytes(to cluster.NodeID, byteCount int) *queuedBatch {
	index := slices.IndexFunc(q.batches, func(batch queuedBatch) bool { return batch.to == to })
	if index < 0 {
		index, q.batches = len(q.batches), append(q.batches, queuedBatch{to: to})
	}
	batch := &q.batches[index]
	if batch.message != nil && batch.byteCount+byteCount > maxRelayBatchBytes {
		q.full, batch.message, batch.byteCount = append(q.full, *batch), nil, 0
	}
	if batch.message == nil {
		batch.message = &protocol.RelayBatch{RevokedTokenCount: uint32(len(q.config.Views.Get().RevokedTokens))}
	}
	batch.byteCount += byteCount
	return batch
}

func (q *relayQueue) queueAppend(s *segment, message *protocol.Append) {
	q.relayedCount++
	for _, member := range s.Replicas {
		if member.Node == q.config.Self || member.Boot == 0 {
			continue
		}
		batch := q.reserveBytes(member.Node, message.GetPayloadSize()+len(message.Grant))
		batch.message.Appends = append(batch.message.Appends, *message)
		if !batch.hasCountedRead {
			batch.message.ReadCount++
		}
		batch.hasCountedRead, q.hasAppends = true, true
	}
}

func (q *relayQueue) queueTail(to cluster.NodeID, signed protocol.SignedTail) {
	message := q.reserveBytes(to, protocol.SignedTailBytes).message
	message.Tails, q.hasTails = append(message.Tails, signed), true
}

// sendBatches ends a step. Appends leave just in time for the peers' next flush, and acknowledgements with them if that is soon.
func (q *relayQueue) sendBatches(now, batchInterval time.Duration) {
	if q.hasAppends || q.hasTails {
		delay := round.ComputeBatchDelay(q.config.ClockOffset+now+round.AppendLead, batchInterval)
		if q.hasTails && delay > round.AppendLead {
			delay = 0
		}
		q.sendAt, q.hasAppends, q.hasTails = min(cmp.Or(q.sendAt, now+delay), now+delay), false, false
	}
	for index := range q.batches {
		q.batches[index].hasCountedRead = false
	}
	if q.sendAll(now, &q.full); now >= q.sendAt {
		q.sendAll(now, &q.batches)
		q.sendAt = 0
	}
}

func (q *relayQueue) sendAll(now time.Duration, batches *[]queuedBatch) {
	for _, batch := range *batches {
		batch.message.SentAt = uint64(now)
		q.config.Sender.Send(protocol.AddressOf(batch.to), batch.message)
	}
	clear(*batches)
	*batches = (*batches)[:0]
}

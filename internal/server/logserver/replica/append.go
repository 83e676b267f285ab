package replica

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/logserver/logstore"
)

// sizeClass separates large records from small ones, in the storage and in the
// memory limits, so that one agent's large record takes nothing from the others.
type sizeClass int

const (
	smallClass sizeClass = iota
	largeClass
	sizeClassCount
)

const (
	// recordOverhead is charged for each record, on top of its payload.
	recordOverhead       = 256
	reservedShareDivisor = 4
	// maxAcknowledgedTails bounds the signatures that one query can cause. A correct writer has no more records in flight.
	maxAcknowledgedTails = 8192
)

// admission accounts for the records in memory.
type admission struct {
	config                        *Config
	unflushedBytes, bufferedBytes [sizeClassCount]int
	// pulledBytes is at least the part of unflushedBytes that came from peers. All of
	// that is flushed once pullBacklogBytes more are, because the storage keeps a class in order.
	pulledBytes, pullBacklogBytes [sizeClassCount]int
}

func measureRecord(record *protocol.Record) (sizeClass, int) {
	if logstore.IsLarge(record) {
		return largeClass, record.GetPayloadSize()
	}
	return smallClass, record.GetPayloadSize() + recordOverhead
}

func (r *Replica) handleAppend(now time.Duration, from protocol.Address, message *protocol.Append, validation Validation) {
	s, reason, detail := r.authorizeAppend(message)
	if s == nil {
		r.acknowledger.sendRefusal(from, message.Segment, reason, detail)
		return
	}
	s.writer, s.usedBy = from, from
	var relay cluster.NodeID
	if message.GetPayloadSize() <= protocol.MaxRelayedRecordBytes {
		if r.batcher.hasReadAppend = true; message.IsRelayed {
			relay = r.Self
		}
	}
	r.acknowledger.setRoute(s, relay, message.Record.Sequence)
	if r.admitRecord(now, s, from, &message.Record, validation) && relay != 0 {
		r.acknowledger.relayQueue.queueAppend(s, message)
	}
}

// admitRecord reports whether it has accepted a record that s lacked. A refusal goes to writer, unless that is 0.
func (r *Replica) admitRecord(now time.Duration, s *segment, writer protocol.Address, record *protocol.Record, validation Validation) bool {
	r.batcher.countRecord(s, record.GetPayloadSize())
	s.usedAt = now
	detail, validationError := "", validation.err
	if validationError == nil && record.Sequence < s.First {
		validationError = fmt.Errorf("sequence %d is below the segment's first sequence %d", record.Sequence, s.First)
	}
	switch {
	case validationError != nil:
		s.stopAcknowledging(protocol.RefusedInvalid)
		detail = validationError.Error()
	case r.stopping || r.removed:
		s.stopAcknowledging(protocol.RefusedStopping)
	case r.diskFull:
		s.stopAcknowledging(protocol.RefusedDiskFull)
	}
	class, _ := measureRecord(record)
	switch {
	case s.refusal != 0:
		r.acknowledger.sendRefusal(writer, s.ID, s.refusal, detail)
	case record.Sequence <= s.tail:
		r.acknowledger.queueAcknowledgement(s, record.Sequence)
	case record.Sequence <= s.submitted:
	case !r.admission.hasCapacityFor(s, class) || !r.acceptRecord(now, s, &pendingRecord{Record: *record, digest: validation.digest}):
		r.acknowledger.sendRefusal(writer, s.ID, protocol.RefusedOverloaded, "")
	default:
		return true
	}
	return false
}

// hasCapacityFor has a reserve beyond the limit for segments with no unflushed record, so that no writer starves.
func (a *admission) hasCapacityFor(s *segment, class sizeClass) bool {
	limit := a.config.Limits.UnflushedBytes[class]
	if s.submitted == s.tail {
		limit += limit / reservedShareDivisor
	}
	return a.unflushedBytes[class] < limit
}

func (a *admission) hasPullCapacity() bool {
	for class, limit := range a.config.Limits.UnflushedBytes {
		if a.pulledBytes[class]*pullShareDivisor >= limit {
			return false
		}
	}
	return true
}

func (a *admission) chargeRecord(record *protocol.Record) sizeClass {
	class, size := measureRecord(record)
	a.unflushedBytes[class] += size
	return class
}

// markPulled attributes to the peers what has been charged since unflushedBytes was previousBytes.
func (a *admission) markPulled(previousBytes [sizeClassCount]int) {
	for class, byteCount := range a.unflushedBytes {
		if byteCount > previousBytes[class] {
			a.pulledBytes[class] += byteCount - previousBytes[class]
			a.pullBacklogBytes[class] = byteCount
		}
	}
}

func (a *admission) releaseRecord(record *protocol.Record) {
	class, size := measureRecord(record)
	a.unflushedBytes[class] -= size
	a.pullBacklogBytes[class] = max(a.pullBacklogBytes[class]-size, 0)
	a.pulledBytes[class] = min(a.pulledBytes[class], a.pullBacklogBytes[class])
}

// authorizeAppend returns the segment that the grant names, or else why the record is refused.
func (r *Replica) authorizeAppend(message *protocol.Append) (*segment, protocol.RefusalReason, string) {
	s := r.segments.byID[message.Segment]
	if s != nil && s.grant != nil && bytes.Equal(s.grant, message.Grant) {
		return s, 0, ""
	}
	description, err := message.Grant.Verify(r.GrantKey)
	switch {
	case err != nil:
		return nil, protocol.RefusedInvalid, err.Error()
	case description.ID != message.Segment:
		return nil, protocol.RefusedInvalid, fmt.Sprintf("the grant is for segment %d", description.ID)
	case description.FindReplica(r.Self) < 0:
		return nil, protocol.RefusedInvalid, fmt.Sprintf("node %d is not a replica of the segment", r.Self)
	case s == nil && r.catalog.isRetired(description.Shard, description.ID):
		return nil, protocol.RefusedSealed, ""
	}
	s = r.ensureSegment(&description)
	s.grant = slices.Clone(message.Grant)
	return s, 0, ""
}

func (a *acknowledger) sendRefusal(to protocol.Address, id protocol.SegmentID, reason protocol.RefusalReason, detail string) {
	if a.refusalCounts[reason]++; to != 0 {
		a.config.Sender.Send(to, &protocol.RefuseAppend{Segment: id, Reason: reason, Detail: detail})
	}
}

// canSubmit keeps a segment's records in order on the disk: the storage orders
// only records of one size class.
func (s *segment) canSubmit(record *protocol.Record) bool {
	class, _ := measureRecord(record)
	return record.Sequence == s.submitted+1 && (s.submitted == s.tail || class == s.submittedClass)
}

// pendingRecord is a record above the submitted ones. One from the writer has a digest, and one from a peer has its link.
type pendingRecord struct {
	protocol.Record
	digest   digest
	isPulled bool
}

// acceptRecord submits or buffers a record above s.submitted. It returns false if the buffer is full.
func (r *Replica) acceptRecord(now time.Duration, s *segment, record *pendingRecord) bool {
	r.segments.activateSegment(s)
	if s.canSubmit(&record.Record) {
		r.submitRecord(s, record)
		r.submitBuffered(s)
		return true
	}
	return r.admission.bufferRecord(now, s, record)
}

func (a *admission) bufferRecord(now time.Duration, s *segment, record *pendingRecord) bool {
	index, found := slices.BinarySearchFunc(s.buffered, record.Sequence, func(other pendingRecord, sequence uint64) int {
		return cmp.Compare(other.Sequence, sequence)
	})
	class, size := measureRecord(&record.Record)
	if found || a.bufferedBytes[class] >= a.config.Limits.BufferedBytes[class] {
		return found
	}
	if len(s.buffered) == 0 {
		s.bufferedAt = now
	}
	kept := *record
	if class == smallClass {
		kept.Header, kept.Body = slices.Clone(record.Header), slices.Clone(record.Body) // they would pin a read buffer
	}
	s.buffered = slices.Insert(s.buffered, index, kept)
	a.bufferedBytes[class] += size
	return true
}

// submitRecord drops a pulled record that does not continue the submitted ones.
func (r *Replica) submitRecord(s *segment, record *pendingRecord) {
	if !record.isPulled {
		record.Link = record.digest.computeLink(s.ID, s.submittedHash)
	}
	if record.Link.Previous == s.submittedHash {
		s.submitted, s.submittedHash = record.Sequence, record.Link.Hash
		s.submittedClass = r.storeEntry(logstore.Entry{Segment: s.ID, Record: record.Record, IsReplacement: record.Sequence <= s.replacedTail})
	}
}

func (r *Replica) storeEntry(entry logstore.Entry) sizeClass {
	class := r.admission.chargeRecord(&entry.Record)
	if class == smallClass {
		r.batcher.held = append(r.batcher.held, entry)
	} else {
		r.Storage.Append(entry)
	}
	return class
}

func (r *Replica) submitBuffered(s *segment) {
	for len(s.buffered) > 0 && !r.diskFull {
		if record := &s.buffered[0]; s.canSubmit(&record.Record) {
			r.submitRecord(s, record)
		} else if record.Sequence > s.submitted {
			return
		}
		r.admission.popBuffered(s)
	}
}

func (a *admission) popBuffered(s *segment) {
	class, size := measureRecord(&s.buffered[0].Record)
	a.bufferedBytes[class] -= size
	s.buffered[0] = pendingRecord{}
	if s.buffered = s.buffered[1:]; len(s.buffered) == 0 {
		s.buffered = nil
	}
}

func (a *admission) dropBuffered(s *segment) {
	for len(s.buffered) > 0 {
		a.popBuffered(s)
	}
}

// HandleBatch takes the result of appended entries: flushed, or refused by a full disk.
func (r *Replica) HandleBatch(now time.Duration, batch logstore.Batch) {
	if batch.DiskFull {
		r.noteRefusedBatch(batch)
	}
	headers := newHeaderArena(batch.Entries, r.Limits.ReportedHeaderBytes)
	for index := range batch.Entries {
		entry := &batch.Entries[index]
		r.admission.releaseRecord(&entry.Record)
		s := r.segments.byID[entry.Segment]
		switch {
		case s == nil || !s.loaded || entry.Record.Sequence <= s.tail:
			if r.filler.finishRepair(entry.Segment, entry.Record.Sequence, batch.DiskFull) {
				r.respondToSeal(s)
			}
		case batch.DiskFull:
			r.failSubmitted(s)
		case entry.Record.Sequence == s.tail+1:
			r.advanceTail(now, s, &headers, &entry.Record)
		}
	}
	r.finishStep(now)
}

func (r *Replica) advanceTail(now time.Duration, s *segment, headers *headerArena, record *protocol.Record) {
	header := record.Header
	s.tail++
	s.hashes.AppendHashes(record.Link.Hash)
	if s.advancedAt, s.lackedBy = now, 0; s.submitted < s.tail {
		s.submitted, s.submittedHash = s.tail, record.Link.Hash
	}
	// A run of headers has no gap, even if the cut has overtaken it.
	if len(header) > r.Limits.ReportedHeaderBytes {
		s.unreportedHeaders = nil
		r.reporter.queueReport(s)
	} else if s.tail > s.Cut || len(s.unreportedHeaders) > 0 {
		s.unreportedHeaders = headers.appendHeader(s.unreportedHeaders, header)
		r.reporter.queueReport(s)
	}
	r.acknowledger.queueAcknowledgement(s, s.tail)
	r.submitBuffered(s)
	if s.seal != nil && s.tail == s.seal.fill.Last {
		s.seal.isResponseDue = true
	}
	r.verifySegment(s)
	r.respondToSealIfDue(s)
}

func (r *Replica) failSubmitted(s *segment) {
	s.submitted, s.submittedHash = s.tail, s.getTailPrefix().Hash
	r.admission.dropBuffered(s)
	if s.refusal == 0 {
		s.stopAcknowledging(protocol.RefusedDiskFull)
		if s.writer != 0 {
			r.acknowledger.sendRefusal(s.writer, s.ID, s.refusal, "")
		}
	}
}

// acknowledger joins the acknowledgements of one step into one message for each connection.
type acknowledger struct {
	config           *Config
	signer           *protocol.TailSigner
	unacknowledged   []*segment
	acknowledgements map[protocol.Address]*protocol.Acknowledge
	// recipients has the keys of acknowledgements, in a deterministic order.
	recipients []protocol.Address
	relayQueue relayQueue
	// refusalCounts counts RefuseAppend messages by reason.
	refusalCounts [protocol.RefusedOverloaded + 1]uint64
}

// queueAcknowledgement covers the records from first through the tail.
func (a *acknowledger) queueAcknowledgement(s *segment, first uint64) {
	s.acknowledged = min(s.acknowledged, first-1)
	if !s.acknowledgementDue && (s.writer != 0 || s.route.relay != 0) {
		s.acknowledgementDue, a.unacknowledged = true, append(a.unacknowledged, s)
	}
}

func (a *acknowledger) ensureMessage(writer protocol.Address) *protocol.Acknowledge {
	message := a.acknowledgements[writer]
	if message == nil {
		message = new(protocol.Acknowledge)
		a.acknowledgements[writer], a.recipients = message, append(a.recipients, writer)
	}
	return message
}

func (a *acknowledger) routeTail(s *segment, signed protocol.SignedTail) {
	switch s.route.relay {
	case 0:
		a.passCollected(s)
		message := a.ensureMessage(s.writer)
		message.Tails = append(message.Tails, signed)
	case a.config.Self:
		a.collectTail(s, a.config.Self, signed)
	default:
		a.relayQueue.queueTail(s.route.relay, signed)
	}
}

func (a *acknowledger) sendAcknowledgements(now, batchInterval time.Duration, offersRelay bool) {
	for _, s := range a.unacknowledged {
		// The refusal is checked here, after the flush: a seal may have arrived during it.
		if s.acknowledgementDue = false; s.refusal != 0 {
			continue
		}
		first := max(s.acknowledged, s.tail-min(s.tail, maxAcknowledgedTails)) + 1
		for sequence := max(first, s.hashes.GetFirst(), s.First); sequence <= s.tail; sequence++ {
			hash, _ := s.hashes.FindHash(sequence)
			a.routeTail(s, a.signer.SignTail(s.ID, sequence, hash))
		}
		s.acknowledged = s.tail
	}
	a.relayQueue.sendBatches(now, batchInterval)
	for _, writer := range a.recipients {
		message := a.acknowledgements[writer]
		message.BatchMilliseconds, message.OffersRelay = uint8(batchInterval.Milliseconds()), offersRelay
		delete(a.acknowledgements, writer)
		a.config.Sender.Send(writer, message)
	}
	clear(a.unacknowledged)
	a.unacknowledged, a.recipients = a.unacknowledged[:0], a.recipients[:0]
}

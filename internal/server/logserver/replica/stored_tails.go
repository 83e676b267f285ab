package replica

import (
	"math"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/logserver/logstore"
)

// tailScan builds the response to a QueryStoredTails. It reads every header, because a resolver can pass no position without one.
// That may take minutes, so it is divided into jobs. While isReading, its job owns the other fields, except query.
type tailScan struct {
	query     *protocol.QueryStoredTails
	isReading bool
	response  protocol.StoredTails
	// stored, unless nil, describes the segment after those of response.Tails, which has been read through lastRead.
	stored        *storedSegment
	lastRead, cut uint64
	readable      logstore.SequenceSet
}

// handleQueryStoredTails takes a retransmission as the signal to resume a scan that the storage was too busy for.
func (r *Replica) handleQueryStoredTails(from protocol.Address, query *protocol.QueryStoredTails) {
	if r.tailScan == nil || r.tailScan.query.Nonce != query.Nonce {
		r.tailScan = &tailScan{query: query, response: protocol.StoredTails{Nonce: query.Nonce}}
	}
	r.continueTailScan(from, r.tailScan)
}

func (r *Replica) continueTailScan(from protocol.Address, scan *tailScan) {
	if scan.isReading {
		return
	}
	scan.isReading = r.Storage.StartRead(func(reader logstore.RecordReader) func(time.Duration) {
		err := scan.readHeaders(reader, r.Limits.ResponseBytes)
		return func(time.Duration) {
			switch scan.isReading = false; {
			case r.tailScan != scan:
			case err == nil && !scan.isComplete():
				r.continueTailScan(from, scan)
			default:
				r.tailScan = nil
				r.Sender.Send(from, &scan.response)
			}
		}
	})
}

func (s *tailScan) isComplete() bool { return len(s.response.Tails) == len(s.query.Segments) }

// readHeaders returns once the scan is complete, or has read budget bytes.
func (s *tailScan) readHeaders(reader logstore.RecordReader, budget int) error {
	for !s.isComplete() {
		id := s.query.Segments[len(s.response.Tails)]
		if s.stored == nil {
			stored, err := readStoredSegment(reader, id)
			if err != nil {
				return err
			}
			s.stored, s.lastRead, s.readable, s.cut = &stored, 0, nil, math.MaxUint64
			if index := slices.IndexFunc(s.query.Cuts, func(cut protocol.SegmentTail) bool { return cut.Segment == id }); index >= 0 {
				s.cut = s.query.Cuts[index].Tail
			}
		}
		for _, held := range s.stored.held {
			for sequence := max(held.First, s.lastRead+1); sequence <= min(held.Last, s.stored.tail.Last); sequence++ {
				if budget <= 0 {
					return nil
				}
				header, err := reader.ReadHeader(id, sequence)
				if err == nil {
					s.readable.Add(sequence, sequence)
					s.recordBases(header, sequence)
				} else if !isRecordLost(err) {
					return err
				}
				s.lastRead, budget = sequence, budget-len(header)-recordOverhead
			}
		}
		s.finishSegment(id)
	}
	return nil
}

// recordBases ignores an invalid header, whose change the resolvers reject.
func (s *tailScan) recordBases(encoded []byte, sequence uint64) {
	var header change.Header
	if sequence <= s.cut || change.ParseHeader(encoded, sequence, &header) != nil {
		return
	}
	for _, operation := range header.Operations {
		s.response.MaxUncutBase = max(s.response.MaxUncutBase, operation.BaseVersion)
	}
}

func (s *tailScan) finishSegment(id protocol.SegmentID) {
	tail := s.stored.tail.Last
	s.readable.Add(tail+1, tail+1) // a damaged header at tail is a gap too
	for _, gap := range s.readable.ListGaps(1) {
		s.response.Gaps = append(s.response.Gaps, protocol.SegmentRange{Segment: id, First: gap.First, Last: gap.Last})
	}
	s.response.Tails, s.stored = append(s.response.Tails, tail), nil
}

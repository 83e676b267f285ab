package delivery

import (
	"slices"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	// defaultRecentCount positions take 4 MiB, and last 17 s at 60,000 changes a second.
	defaultRecentCount = 1 << 20
	// maxWalkLength bounds the work for one cursor, whose receipts are found by walking back from its log's last.
	maxWalkLength = 1 << 15
)

// recentEntry is a change's status in the low byte. Above that is the distance to its log's previous position, or 0 if that is not recent.
type recentEntry uint32

// recentLog is a log's last change.
type recentLog struct {
	sequence uint64
	protocol.StoredReceipt
}

// recentReceipts holds the receipts of the feed's last positions, and the last one of each log that has had a change in it.
type recentReceipts struct {
	// The feed has had the positions after start and through position.
	start, position uint64
	// entries is a ring that grows to capacity.
	entries  []recentEntry
	capacity uint64
	logs     []recentLog // indexed by LogID
	logIDs   map[string]protocol.LogID
}

func newRecentReceipts(position, capacity uint64) recentReceipts {
	return recentReceipts{start: position, position: position, capacity: capacity, logIDs: map[string]protocol.LogID{}}
}

func (r *recentReceipts) getEntry(position uint64) *recentEntry {
	return &r.entries[(position-r.start-1)%r.capacity]
}

func (r *recentReceipts) isRecent(position uint64) bool {
	return position > r.start && r.position-position < r.capacity
}

func (r *recentReceipts) addOutcome(outcome *protocol.FeedOutcome) {
	if missingCount := int(outcome.Log) + 1 - len(r.logs); missingCount > 0 {
		r.logs = append(r.logs, make([]recentLog, missingCount)...)
	}
	log, entry := &r.logs[outcome.Log], recentEntry(outcome.Status)
	if r.position++; log.sequence == 0 {
		r.logIDs[string(outcome.Agent)] = outcome.Log
	} else if r.isRecent(log.Position) {
		entry |= recentEntry(r.position-log.Position) << 8
	}
	if uint64(len(r.entries)) < r.capacity {
		r.entries = append(r.entries, 0)
	}
	*r.getEntry(r.position), *log = entry, recentLog{outcome.Sequence, protocol.StoredReceipt{Position: r.position, Status: outcome.Status}}
}

// listReceipts returns up to limit receipts of log from the sequence next on, unless only the slots know them.
func (r *recentReceipts) listReceipts(log protocol.LogID, next, limit uint64) (receipts []protocol.StoredReceipt, isKnown bool) {
	if int(log) >= len(r.logs) || r.logs[log].sequence == 0 {
		return nil, r.start == 0
	}
	last := r.logs[log]
	if next > last.sequence || last.sequence-next > maxWalkLength {
		return nil, next > last.sequence
	}
	for sequence, receipt := last.sequence, last.StoredReceipt; ; sequence-- {
		if sequence-next < limit {
			receipts = append(receipts, receipt)
		}
		if sequence == next {
			slices.Reverse(receipts)
			return receipts, true
		}
		if !r.isRecent(receipt.Position) {
			return nil, false
		}
		distance := uint64(*r.getEntry(receipt.Position) >> 8)
		if receipt.Position -= distance; distance == 0 || !r.isRecent(receipt.Position) {
			return nil, false
		}
		receipt.Status = change.Status(*r.getEntry(receipt.Position))
	}
}

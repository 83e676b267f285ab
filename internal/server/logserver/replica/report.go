package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/round"
	"github.com/civet-labs/cutlog/internal/platform/backoff"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/logserver/logstore"
)

const (
	// segmentReportBytes is charged for each segment of a report, on top of its headers.
	segmentReportBytes = 24
	hashBytes          = 8

	// When cuts are late, every tail is due. All shards together then repeat clusterRepeatCount tails at a time.
	clusterRepeatCount = 4096
)

// reporter sends tails and headers to the aggregators.
type reporter struct {
	config        *Config
	getIntactTail func(*segment) uint64
	// peers is only read.
	peers *peerGroup

	aggregators []cluster.NodeID
	// standby is 0, or the one of aggregators that gets headers only until standbyExpiry.
	standby        cluster.NodeID
	standbyExpiry  time.Duration
	reportInterval time.Duration
	nextReportAt   time.Duration
	unreported     []*segment
	// Until bypassExpiry the resolvers get every report, because one of them hears from no aggregator.
	bypassExpiry time.Duration
}

func (r *Replica) applyRound(view *cluster.View) {
	intervals := round.ComputeIntervals(view)
	r.reporter.aggregators, r.reporter.standby = view.ListAggregators(r.shard), intervals.FindStandbyAggregator(view, r.shard)
	// The flushes set the pace. The reports' own limit is shorter, so that a record does not wait for both.
	r.batcher.minInterval, r.reporter.reportInterval = max(intervals.Report, r.Limits.MinBatchInterval), intervals.Report*3/4
}

func (r *reporter) handleWatchHeaders(now time.Duration, from cluster.NodeID) {
	if slices.Contains(r.aggregators, from) {
		r.standbyExpiry = now + round.Lease
	} else if slices.Contains(r.config.Views.Get().ListResolvers(), from) {
		r.bypassExpiry = now + round.Lease
	}
}

func (r *reporter) queueReport(s *segment) {
	if !s.reportDue {
		s.reportDue, r.unreported = true, append(r.unreported, s)
	}
}

func (r *reporter) sendReports(now time.Duration) {
	if len(r.unreported) == 0 || now < r.nextReportAt {
		return
	}
	r.nextReportAt = now + r.reportInterval
	r.sendTails(now, r.unreported, false)
	for _, s := range r.unreported {
		s.reportDue, s.unreportedHeaders = false, nil
	}
	clear(r.unreported)
	r.unreported = r.unreported[:0]
}

// isStalled reports whether s has an uncut tail that has not moved for delay, and it is its turn.
// The turns of two delays are as far apart as the delays, so at any stride a repeat follows a query by one round.
func (r *Replica) isStalled(now time.Duration, s *segment, delay time.Duration) bool {
	age := now - s.advancedAt
	stride := max(r.stride, uint64(backoff.ComputeDelay(age, roundLength, maxRepeatInterval, nil)/roundLength))
	return s.isUncut() && age >= delay && r.roundNumber%stride == uint64(delay/roundLength-1)%stride
}

func (r *Replica) isRepeatDue(now time.Duration, s *segment) bool {
	return r.isStalled(now, s, repeatDelay)
}

// repeatTails repeats the shard's share of clusterRepeatCount, starting with the tails that have waited longest for that.
func (r *reporter) repeatTails(now time.Duration, due []*segment) {
	if limit := clusterRepeatCount/max(len(r.config.Views.Get().Shards), 1) + 1; len(due) > limit {
		slices.SortStableFunc(due, func(a, b *segment) int { return cmp.Compare(a.repeatedAt, b.repeatedAt) })
		due = due[:limit]
	}
	for _, s := range due {
		s.repeatedAt = now
	}
	r.sendTails(now, due, true)
}

// listRecipients adds the resolvers once a tail is long overdue, because both of the shard's aggregators may be down or cut off.
func (r *reporter) listRecipients(now time.Duration, segments []*segment, repeated bool) []cluster.NodeID {
	isOverdue := repeated && slices.ContainsFunc(segments, func(s *segment) bool { return now-s.advancedAt >= round.Lease })
	if !isOverdue && now >= r.bypassExpiry {
		return r.aggregators
	}
	recipients := slices.Concat(r.aggregators, r.config.Views.Get().ListResolvers())
	slices.Sort(recipients)
	return slices.Compact(recipients)
}

func (r *reporter) sendTails(now time.Duration, segments []*segment, repeated bool) {
	reports := make([]protocol.SegmentReport, 0, len(segments))
	byteCount := 0
	recipients := r.listRecipients(now, segments, repeated)
	sendPending := func() {
		if len(reports) > 0 {
			for _, recipient := range recipients {
				message := &protocol.ReportTails{Segments: slices.Clip(reports), Repeated: repeated}
				if recipient == r.standby && now >= r.standbyExpiry {
					message.Segments = protocol.OmitHeaders(reports)
				}
				r.config.Sender.Send(protocol.AddressOf(recipient), message)
			}
		}
		reports, byteCount = reports[len(reports):], 0
	}
	for _, s := range segments {
		if !s.isUncut() || !s.isReplica && !s.Closed {
			continue
		}
		report, size := r.buildReport(s, repeated)
		if byteCount+size > r.config.Limits.ReportBytes {
			sendPending()
		}
		reports, byteCount = append(reports, report), byteCount+size
	}
	sendPending()
}

func (r *reporter) buildReport(s *segment, repeated bool) (report protocol.SegmentReport, size int) {
	report = protocol.SegmentReport{Segment: s.ID, Log: s.Log, Shard: s.Shard, First: s.First}
	if s.Closed {
		report.Durable, report.Hash = s.End, s.EndHash
	} else if tail, isKnown := s.findPrefix(r.getIntactTail(s)); isKnown {
		report.Tail, report.Hash = tail.Last, tail.Hash
	}
	headersFirst := s.tail + 1 - uint64(len(s.unreportedHeaders))
	first, last := headersFirst, report.GetLast()
	if repeated {
		first = r.findLowestPeerTail(s)
	}
	first = max(first, s.hashes.GetFirst(), s.First)
	if first > last || s.Closed && (repeated || s.verified.Last < s.End) {
		return report, segmentReportBytes
	}
	report.HeadersFirst, report.Hashes = first, slices.Clone(s.hashes.Hashes[first-s.hashes.GetFirst():][:last+1-first])
	// A recovery may fill a segment with other records than resolvers hold. They check the link only of headers that they fetch.
	if !repeated && s.seal == nil {
		report.Headers = s.unreportedHeaders[first-headersFirst:][:last+1-first]
	}
	for _, header := range report.Headers {
		size += len(header)
	}
	return report, size + hashBytes*len(report.Hashes) + segmentReportBytes
}

// findLowestPeerTail returns the first sequence at which an aggregator may have to compare s with a peer that responds.
func (r *reporter) findLowestPeerTail(s *segment) uint64 {
	lowest := uint64(math.MaxUint64)
	for index := range r.peers.members {
		if !r.peers.members[index].silent {
			lowest = min(lowest, s.peerTails[index].tail)
		}
	}
	if lowest == math.MaxUint64 {
		return s.Cut + 1 // a peer may still reach the aggregator
	}
	return max(lowest, s.Cut+1)
}

// headerArena copies the headers of one batch with two allocations. Without a
// copy, a report queued for a slow aggregator would pin the records' bodies.
type headerArena struct {
	data    []byte
	headers [][]byte
}

func newHeaderArena(entries []logstore.Entry, maxHeaderBytes int) headerArena {
	size := 0
	for index := range entries {
		if length := len(entries[index].Record.Header); length <= maxHeaderBytes {
			size += length
		}
	}
	return headerArena{make([]byte, 0, size), make([][]byte, len(entries))}
}

func (a *headerArena) appendHeader(headers [][]byte, header []byte) [][]byte {
	start := len(a.data)
	a.data = append(a.data, header...)
	if len(headers) == 0 {
		headers, a.headers = a.headers[:0:1], a.headers[1:]
	}
	return append(headers, slices.Clip(a.data[start:]))
}

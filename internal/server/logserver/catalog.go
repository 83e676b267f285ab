package logserver

import (
	"math"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	// After the last page, paging repeats every idleRounds, together with the
	// queries about one in idleQueryStride of the other open segments.
	idleRounds      = 10
	idleQueryStride = 5
	// noPage is the After of a query that asks for no page. Its answer continues no cursor.
	noPage = math.MaxUint64
)

// catalog learns the shard's segments from the sequencers.
type catalog struct {
	sequencers []cluster.NodeID
	queryCount uint64
	// cursors has, by shard, the last segment that a page has listed in this boot.
	// A rebuild of the record index resets them, and keeps their maxima in previousCursors.
	cursors, previousCursors map[cluster.ShardID]protocol.SegmentID
	// pagedAll means that the cursor has reached the last segment once; checkedAll,
	// that all those segments have been compared with the disk too.
	pagedAll, checkedAll bool
}

func (r *Replica) isQueryDue(now time.Duration, s *segment) bool {
	if s.isFullyCut() {
		return false
	}
	if r.isStalled(now, s, roundLength) {
		return true
	}
	return r.roundNumber%idleRounds == 0 && (s.refusal != 0 || (s.ID+r.roundNumber/idleRounds)%idleQueryStride == 0)
}

// isPagingPaused bounds the memory of a backfill. It depends only on segments that
// can retire without another page; otherwise the pause would never end.
func (r *Replica) isPagingPaused() bool {
	return r.roundCounts.backlogCount >= r.Limits.ClosedSegments
}

// buildPageQuery asks for a confirmation until the last page has had one. A follower, or a
// deposed leader, may not know of the newest segments that an earlier boot acknowledged.
func (r *Replica) buildPageQuery() *protocol.QuerySegments {
	query := &protocol.QuerySegments{Shard: r.shard, After: r.cursors[r.shard], Limit: uint32(r.Limits.PageSegments)}
	if !r.pagedAll {
		query.Nonce = r.Boot
	}
	return query
}

// sendQueries asks a different sequencer each time, so a dead or stale one costs one round.
func (r *Replica) sendQueries(ids []protocol.SegmentID) {
	needsPage := r.shard != 0 && (!r.pagedAll || r.roundNumber%idleRounds == 0) && !r.isPagingPaused()
	for len(r.sequencers) > 0 && (needsPage || len(ids) > 0) {
		count := min(len(ids), r.Limits.QueryIDs)
		query := &protocol.QuerySegments{Shard: r.shard, After: noPage}
		if needsPage {
			query = r.buildPageQuery()
		}
		query.IDs, ids, needsPage = ids[:count], ids[count:], false
		r.queryCount++
		r.Sender.Send(protocol.AddressOf(r.sequencers[(r.queryCount+uint64(r.Self))%uint64(len(r.sequencers))]), query)
	}
}

func (r *Replica) handleSegmentStates(from protocol.Address, message *protocol.SegmentStates) {
	for index := range message.Known {
		r.mergeState(&message.Known[index])
	}
	cursor := r.cursors[r.shard]
	if r.shard == 0 || message.After > cursor || len(message.Page) > 0 && message.Page[0].Shard != r.shard {
		return
	}
	for index := range message.Page {
		state := &message.Page[index]
		r.mergeState(state)
		if state.ID > r.cursors[r.shard] {
			r.cursors[r.shard], r.stalls.pagingRounds = state.ID, 0
			if state.Closed {
				r.roundCounts.backlogCount++
			}
		}
	}
	r.pagedAll = r.pagedAll || message.LastPage && message.ConfirmedNonce == r.Boot
	if !message.LastPage && r.cursors[r.shard] > cursor && !r.isPagingPaused() {
		r.Sender.Send(from, r.buildPageQuery())
	}
}

func (r *Replica) mergeState(state *protocol.SegmentState) {
	if state.Closed {
		r.discardDamageAbove(state.ID, state.End)
	}
	if r.segments[state.ID] == nil && (state.Shard != r.shard || r.isListed(state.Shard, state.ID)) {
		return
	}
	s := r.ensureSegment(&state.Segment)
	s.Cut = max(s.Cut, state.Cut)
	if state.Closed && !s.Closed {
		s.Closed, s.End = true, state.End
		s.stopAcknowledging(protocol.RefusedSealed)
		r.queueReport(s)
		r.fillIfRequired(s)
	}
}

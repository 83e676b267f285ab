package takeover

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
	"github.com/civet-labs/cutlog/internal/server/sequencer/state"
)

const surveyRetryInterval = 500 * time.Millisecond

// tailSurvey compares each segment with what the running log servers hold, a page at a time.
// Copies from different moments may have cuts of records that none of them has.
type tailSurvey struct {
	*controller.Environment

	// nextKey is that of the first segment row after page.
	nextKey state.SegmentKey
	// page has segments of one shard.
	page  []protocol.SegmentState
	nonce uint64
	// responses has a nil value for a log server that failed to read a tail.
	responses map[cluster.NodeID][]storedRecords
	nextQuery time.Duration

	// skipped has the log servers that were down when a page was completed.
	skipped []cluster.NodeID
	// shortSegments has each log's first segment that lacks cut records.
	shortSegments map[protocol.LogID]protocol.SegmentTail
	// missingRecord describes the first committed record that no response had, or is empty.
	missingRecord string
	// uncutHolders are the log servers that have records without a position, or could not tell.
	uncutHolders map[cluster.NodeID]bool
	// maxUncutBase is the highest base version in those records.
	maxUncutBase uint64
}

// storedRecords is what one log server can read of a segment: the records through tail, except those in gaps.
type storedRecords struct {
	tail uint64
	gaps []protocol.SegmentRange
}

// findRunEnd returns the last of the consecutive readable records that follow after, or after if there is none.
func (r storedRecords) findRunEnd(after uint64) uint64 {
	for _, gap := range r.gaps {
		if gap.Last > after {
			return max(after, gap.First-1)
		}
	}
	return max(after, r.tail)
}

func newTailSurvey(env *controller.Environment) *tailSurvey {
	return &tailSurvey{Environment: env, shortSegments: map[protocol.LogID]protocol.SegmentTail{}, uncutHolders: map[cluster.NodeID]bool{}}
}

func (s *tailSurvey) isUp(id cluster.NodeID) bool { return s.Peers.GetPeer(id).IsUp(s.Now) }

// advanceSurvey says what it waits for. It returns "" once every segment is compared.
func (s *tailSurvey) advanceSurvey() (waitReason string) {
	if len(s.page) > 0 {
		if awaited := s.queryServers(); len(awaited) > 0 {
			return fmt.Sprintf("waits for %s to report the records of shard %d", s.FormatNodeNames(awaited), s.page[0].Shard)
		}
		s.evaluatePage()
	}
	if err := s.readPage(); err != nil {
		return "cannot read its segments: " + err.Error()
	}
	if len(s.page) > 0 {
		return "is comparing the cuts with the log servers' records"
	}
	return ""
}

func (s *tailSurvey) readPage() error {
	s.page, s.nonce, s.responses, s.nextQuery = nil, s.Random.Uint64(), map[cluster.NodeID][]storedRecords{}, 0
	return state.ScanSegments(s.Storage, s.nextKey, func(stored *protocol.SegmentState) bool {
		if len(s.page) > 0 && stored.Shard != s.page[0].Shard {
			return false
		}
		if live := s.State.Segments[stored.ID]; live != nil {
			stored = &live.SegmentState
		}
		s.page, s.nextKey = append(s.page, *stored), state.SegmentKey{Shard: stored.Shard, ID: stored.ID + 1}
		return len(s.page) < s.Limits.PageSegmentCount
	})
}

// queryServers returns the running log servers that have yet to respond for s.page.
func (s *tailSurvey) queryServers() (awaited []cluster.NodeID) {
	for _, id := range s.State.View.ListShardServers(s.page[0].Shard) {
		if _, hasResponded := s.responses[id]; !hasResponded && s.isUp(id) {
			awaited = append(awaited, id)
		}
	}
	if s.Now >= s.nextQuery {
		s.nextQuery = s.Now + surveyRetryInterval
		query := &protocol.QueryStoredTails{Nonce: s.nonce}
		for index := range s.page {
			surveyed := &s.page[index]
			if query.Segments = append(query.Segments, surveyed.ID); s.State.Segments[surveyed.ID] != nil {
				query.Cuts = append(query.Cuts, protocol.SegmentTail{Segment: surveyed.ID, Tail: surveyed.Cut})
			}
		}
		for _, id := range awaited {
			s.Sender.Send(protocol.AddressOf(id), query)
		}
	}
	return awaited
}

func (s *tailSurvey) addResponse(from cluster.NodeID, response *protocol.StoredTails) {
	if response.Nonce != s.nonce || len(s.page) == 0 {
		return
	}
	if len(response.Tails) != len(s.page) {
		s.responses[from] = nil
		return
	}
	s.maxUncutBase = max(s.maxUncutBase, response.MaxUncutBase)
	gaps := map[protocol.SegmentID][]protocol.SegmentRange{}
	for _, gap := range response.Gaps {
		gaps[gap.Segment] = append(gaps[gap.Segment], gap)
	}
	s.responses[from] = make([]storedRecords, len(s.page))
	for index, tail := range response.Tails {
		s.responses[from][index] = storedRecords{tail, gaps[s.page[index].ID]}
	}
}

func (s *tailSurvey) evaluatePage() {
	servers := s.State.View.ListShardServers(s.page[0].Shard)
	for _, id := range servers {
		if _, hasResponded := s.responses[id]; !hasResponded && !slices.Contains(s.skipped, id) {
			s.skipped = append(s.skipped, id)
		}
	}
	for index := range s.page {
		surveyed := &s.page[index]
		if tail := s.findIntactTail(index); tail < surveyed.GetCommitted().Last {
			s.addShortSegment(surveyed, tail)
		}
		for _, id := range servers {
			if stored := s.responses[id]; s.State.Segments[surveyed.ID] != nil && (stored == nil || stored[index].tail > surveyed.Cut) {
				s.uncutHolders[id] = true
			}
		}
	}
}

// findIntactTail returns the record of s.page[index] before the first that no response has. Peers repair each other's gaps.
// The records that the committed checkpoint covers count as held, because log servers trim them.
func (s *tailSurvey) findIntactTail(index int) uint64 {
	for tail := s.State.Committed.GetCoveredPrefix(&s.page[index]).Last; ; {
		previous := tail
		for _, stored := range s.responses {
			if stored != nil {
				tail = stored[index].findRunEnd(tail)
			}
		}
		if tail == previous {
			return tail
		}
	}
}

func (s *tailSurvey) addShortSegment(short *protocol.SegmentState, tail uint64) {
	if s.missingRecord == "" {
		var replicas []cluster.NodeID
		for _, replica := range short.Replicas {
			replicas = append(replicas, replica.Node)
		}
		s.missingRecord = fmt.Sprintf("shard %d lacks record %d of segment %d, which was written to %s",
			short.Shard, tail+1, short.ID, s.FormatNodeNames(replicas))
	}
	if earlier, found := s.shortSegments[short.Log]; tail < short.Cut && (!found || short.ID < earlier.Segment) {
		s.shortSegments[short.Log] = protocol.SegmentTail{Segment: short.ID, Tail: tail}
	}
}

func (s *tailSurvey) listShortSegments() []protocol.SegmentTail {
	return slices.SortedFunc(maps.Values(s.shortSegments), func(a, b protocol.SegmentTail) int { return cmp.Compare(a.Segment, b.Segment) })
}

package state

import (
	"container/list"

	"github.com/civet-labs/cutlog/internal/model/agents"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// State is the replicated state: a deterministic function of the Raft log.
// Memory holds one entry per resident log, per tag and per live segment, which is one
// that is open or not fully cut. Cuts, evicted logs and all other segments are only on disk.
type State struct {
	Counters
	CheckpointState
	EvictionCounters
	formatVersion integerRow
	// View has version 0 and no nodes until the state is loaded or received.
	View *cluster.View
	// Logs has only the resident logs. FindLog also finds the evicted ones.
	Logs map[string]*Log
	Tags map[string]uint64
	// isImportRecord has the names in Tags that are not users' tags.
	isImportRecord map[string]bool
	Ages           AgeClock
	// Suspensions says which agents may not be opened.
	Suspensions agents.Rules
	Outage      RecordedOutage
	// FinishedPurges are those whose content a deletion has removed from the archive.
	FinishedPurges cluster.Purges

	Terms TermTable
	// Loss, unless empty, describes commits that the state lacks. Nothing is served until a restore clears it.
	Loss string

	Segments map[protocol.SegmentID]*Segment
	// LiveSegments holds the values of segments. Its order differs between
	// sequencers, so only the leader's logic may depend on it.
	LiveSegments []*Segment
	OpenCounts   map[cluster.ShardID]int
	// OpenCountsByReplicaSet, which has no count of 0, and ClosedSegments, which has the closed live segments,
	// let a status avoid a scan of LiveSegments.
	OpenCountsByReplicaSet map[ReplicaSet]int
	ClosedSegments         map[protocol.SegmentID]*Segment
	// NewestSegments holds the highest segment ID of each shard.
	NewestSegments map[cluster.ShardID]protocol.SegmentID

	// idleLogs has the resident idle logs, least recently written first. Its order differs between sequencers.
	idleLogs list.List
	// staleLogs has a staleLog for each log whose row lacks the progress of a cut, oldest first.
	staleLogs list.List
	// replayedCutLimit bounds the cuts that a log's row may lack.
	replayedCutLimit uint64
	results          requestResults

	// The buffers hold nothing between commands.
	rowBuffer   []byte
	entryBuffer []protocol.CutEntry
	keyBuffer   []uint64
}

// Counters is the row that numbers cuts, positions, logs and segments.
type Counters struct {
	LastCut      uint64
	LastPosition uint64
	lastLog      protocol.LogID
	LastSegment  protocol.SegmentID
	// StoredCut is a cut whose progress, and that of all before it, is in the log rows.
	StoredCut uint64
}

// Code implements codec.Value.
func (n *Counters) Code(c *codec.Coder) {
	codec.Uint(c, &n.LastCut)
	codec.Uint(c, &n.LastPosition)
	codec.Uint(c, &n.lastLog)
	codec.Uint(c, &n.LastSegment)
	codec.Uint(c, &n.StoredCut)
}

// Log is one agent's log.
type Log struct {
	ID         protocol.LogID
	agent      string
	Epoch      uint64
	Generation uint64
	Owner      protocol.WriterID
	Gateway    cluster.NodeID
	// Live lists the live segments, oldest first. Only the last can be open, and
	// only the first can be cut.
	Live []*Segment
	// Last is the newest segment, live or not; nil before the first.
	Last *Segment
	// These are the log's elements of State.idleLogs and State.staleLogs, or nil.
	idleElement, staleElement *list.Element
}

// Code implements codec.Value.
func (l *Log) Code(c *codec.Coder) {
	codec.Uint(c, &l.ID)
	c.String(&l.agent)
	codec.Uint(c, &l.Epoch)
	codec.Uint(c, &l.Generation)
	codec.Uint(c, &l.Owner)
	codec.Uint(c, &l.Gateway)
	// The last segment is stored once, although it may also end l.live.
	earlier := l.Live
	if l.Last != nil && l.Last.isLive() {
		earlier = earlier[:len(earlier)-1]
	}
	codec.Slice(c, &earlier, func(c *codec.Coder, element **Segment) {
		if c.IsDecoding() {
			*element = new(Segment)
		}
		(*element).Code(c)
	})
	codec.Optional(c, &l.Last)
	if c.IsDecoding() {
		l.Live = earlier
		if l.Last != nil && l.Last.isLive() {
			l.Live = append(l.Live, l.Last)
		}
	}
}

// getCut returns the last sequence that has a position.
func (l *Log) getCut() uint64 {
	switch {
	case len(l.Live) > 0:
		return l.Live[0].Cut
	case l.Last != nil:
		return l.Last.Cut
	}
	return 0
}

// HasFencedSegment reports whether the last segment is open although its writer is no longer the owner.
func (l *Log) HasFencedSegment() bool {
	return l.Last != nil && !l.Last.Closed && l.Last.Writer != l.Owner
}

// Segment is a segment in memory.
type Segment struct {
	protocol.SegmentState
	Writer   protocol.WriterID
	AgentLog *Log
	// liveIndex is the index in state.LiveSegments.
	liveIndex int
	// CutProgress and RepairProgress are not replicated. They hold the soft state of the leader's
	// controllers of cuts and of segments, which would otherwise need a map lookup for each tail.
	CutProgress, RepairProgress any
}

// Code implements codec.Value.
func (s *Segment) Code(c *codec.Coder) {
	s.SegmentState.Code(c)
	codec.Uint(c, &s.Writer)
}

// ReplicaSet is a shard with the boot IDs that its members had when a segment was opened.
type ReplicaSet struct {
	Shard    cluster.ShardID
	Replicas [cluster.ReplicaCount]protocol.Replica
}

// GetReplicaSet returns the segment's key in State.OpenCountsByReplicaSet.
func (s *Segment) GetReplicaSet() ReplicaSet { return ReplicaSet{s.Shard, s.Replicas} }

func (s *Segment) isLive() bool { return !s.Closed || s.Cut < s.End }

// ClampTail limits tail to the end of a closed segment.
func (s *Segment) ClampTail(tail protocol.Prefix) protocol.Prefix {
	if s.Closed && tail.Last >= s.End {
		return s.GetCommitted()
	}
	return tail
}

// New returns the state of an empty sequencer.
func New() *State {
	return &State{
		replayedCutLimit: MaxReplayedCuts,
		View:             &cluster.View{},
		Terms:            TermTable{commandCounts: map[uint64]uint64{}},
		Logs:             map[string]*Log{},
		Tags:             map[string]uint64{},
		isImportRecord:   map[string]bool{},
		Segments:         map[protocol.SegmentID]*Segment{},
		OpenCounts:       map[cluster.ShardID]int{},
		NewestSegments:   map[cluster.ShardID]protocol.SegmentID{},
		results:          requestResults{byID: map[uint64]requestResult{}, ring: map[uint64]uint64{}},

		OpenCountsByReplicaSet: map[ReplicaSet]int{},
		ClosedSegments:         map[protocol.SegmentID]*Segment{},
	}
}

func (s *State) addLiveSegment(added *Segment) {
	added.liveIndex = len(s.LiveSegments)
	s.LiveSegments = append(s.LiveSegments, added)
	s.Segments[added.ID] = added
	if added.Closed {
		s.ClosedSegments[added.ID] = added
	} else {
		s.addOpenCount(added, 1)
	}
}

func (s *State) addOpenCount(open *Segment, delta int) {
	s.OpenCounts[open.Shard] += delta
	set := open.GetReplicaSet()
	if s.OpenCountsByReplicaSet[set] += delta; s.OpenCountsByReplicaSet[set] == 0 {
		delete(s.OpenCountsByReplicaSet, set)
	}
}

func (s *State) removeLiveSegment(removed *Segment) {
	lastIndex := len(s.LiveSegments) - 1
	moved := s.LiveSegments[lastIndex]
	moved.liveIndex = removed.liveIndex
	s.LiveSegments[removed.liveIndex] = moved
	s.LiveSegments[lastIndex] = nil
	s.LiveSegments = s.LiveSegments[:lastIndex]
	delete(s.Segments, removed.ID)
	delete(s.ClosedSegments, removed.ID)
}

package searchindex

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/RaduBerinde/btreemap"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/search"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const (
	// A replaced version stays for retainedCompactionCount compactions, for the searches that began before.
	retainedCompactionCount = 30
	// versionOverheadBytes estimates the memory of a version without its path and filter.
	versionOverheadBytes = 112
	treeDegree           = 32
)

// version is one write of a path.
type version struct {
	position uint64
	// ordinal exceeds that of the previous write by 1.
	ordinal uint64
	// hasText is false for a deletion, and for a file that is not searchable.
	hasText  bool
	filter   Filter
	previous *version
}

// findAt returns the last of v and its predecessors through position, or nil.
func (v *version) findAt(position uint64) *version {
	for v != nil && v.position > position {
		v = v.previous
	}
	return v
}

// findFiltered returns the last of v and its predecessors that has a filter, or nil.
func (v *version) findFiltered() *version {
	for v != nil && v.filter == nil {
		v = v.previous
	}
	return v
}

type write struct {
	path string
	version
}

// batch has all writes of slots from after, exclusive, to through.
type batch struct {
	slots          cluster.SlotSet
	after, through uint64
	writes         []write
}

// Shard has the paths of some slots, and their versions at recent positions.
type Shard struct {
	index *Index
	slots cluster.SlotSet
	// Loaded is closed when the load has ended.
	Loaded chan struct{}
	// A shard is invalid after a failed load, or a gap in the rows.
	isInvalid atomic.Bool
	byteCount atomic.Int64
	// idleCount counts the calls of DropIdleShards since the last OpenShard.
	idleCount atomic.Int64

	queueMutex sync.Mutex
	queue      []batch

	mutex sync.RWMutex
	// files is nil until it is loaded, and once the paths exceed the index's memory. It has every tree from floor to through.
	files   *btreemap.BTreeMap[string, *version]
	floor   uint64
	through [protocol.SearchRangeSize]uint64
	// replacements has the writes after floor that have a predecessor, and compactedPositions the next floors.
	replacements       []replacement
	compactedPositions []uint64
}

type replacement struct {
	path     string
	position uint64
}

func newShard(index *Index, slots cluster.SlotSet) *Shard {
	return &Shard{index: index, slots: slots, Loaded: make(chan struct{})}
}

func (s *Shard) hasAny(slots cluster.SlotSet) bool { return !s.slots.Intersect(slots).IsEmpty() }

func (s *Shard) isOverBudget(percent int64) bool {
	return s.index.GetByteCount() > s.index.maxBytes*percent/100
}

// The filters leave memory for new paths.
const filterBudgetPercent = 90

// loadTree reads the heads after the shard has begun to queue rows, so no row is missed.
func (s *Shard) loadTree(ctx context.Context) {
	defer close(s.Loaded)
	request := protocol.ReadTree{Slots: s.slots}
	for slot := range s.slots.All() {
		request.Position = max(request.Position, s.index.tree.GetHead(slot).Position)
	}
	files := btreemap.New[string, *version](treeDegree, strings.Compare)
	for page, err := range s.index.tree.ListPages(ctx, request) {
		if err != nil {
			s.isInvalid.Store(true)
			return
		}
		for index := range page.Files {
			if entry := &page.Files[index].Entry; search.IsSearchable(entry.Mode, entry.Size) {
				files.ReplaceOrInsert(entry.Path, &version{position: entry.Version, hasText: true})
				s.byteCount.Add(int64(versionOverheadBytes + len(entry.Path)))
			}
		}
		if s.isOverBudget(100) {
			s.byteCount.Store(0)
			return
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.files, s.floor = files, request.Position
	for index := range s.through {
		s.through[index] = request.Position
	}
}

func (s *Shard) enqueueBatch(added batch) {
	s.queueMutex.Lock()
	defer s.queueMutex.Unlock()
	if last := len(s.queue) - 1; last >= 0 && s.queue[last].slots == added.slots && s.queue[last].through == added.after {
		s.queue[last].through, s.queue[last].writes = added.through, append(s.queue[last].writes, added.writes...)
	} else {
		s.queue = append(s.queue, added)
	}
}

// applyQueue needs s.mutex. It does nothing during the load.
func (s *Shard) applyQueue() {
	select {
	case <-s.Loaded:
	default:
		return
	}
	s.queueMutex.Lock()
	queue := s.queue
	s.queue = nil
	s.queueMutex.Unlock()
	for index := 0; index < len(queue) && s.files != nil; index++ {
		s.applyBatch(&queue[index])
	}
}

func (s *Shard) applyBatch(next *batch) {
	for _, written := range next.writes {
		if written.position <= s.through[cluster.GetPathSlot(written.path)%protocol.SearchRangeSize] {
			continue // the load has listed it
		}
		added := new(written.version)
		if _, added.previous, _ = s.files.ReplaceOrInsert(written.path, added); added.previous != nil || !added.hasText {
			s.replacements = append(s.replacements, replacement{written.path, added.position})
		}
		if added.previous != nil {
			added.ordinal = added.previous.ordinal + 1
		}
		s.byteCount.Add(int64(versionOverheadBytes + len(written.path)))
	}
	for slot := range next.slots.All() {
		through := &s.through[slot%protocol.SearchRangeSize]
		if next.after > *through {
			s.files = nil
			s.isInvalid.Store(true)
		}
		*through = max(*through, next.through)
	}
}

// getThrough needs s.mutex.
func (s *Shard) getThrough() uint64 {
	through := s.through[s.slots.GetFirst()%protocol.SearchRangeSize]
	for slot := range s.slots.All() {
		through = min(through, s.through[slot%protocol.SearchRangeSize])
	}
	return through
}

func (s *Shard) compact() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.applyQueue(); s.files == nil {
		return
	}
	if s.compactedPositions = append(s.compactedPositions, s.getThrough()); s.isOverBudget(100) {
		s.floor, s.compactedPositions = s.getThrough(), nil
	} else if len(s.compactedPositions) > retainedCompactionCount {
		s.floor, s.compactedPositions = s.compactedPositions[0], s.compactedPositions[1:]
	}
	for ; len(s.replacements) > 0 && s.replacements[0].position <= s.floor; s.replacements = s.replacements[1:] {
		s.discardVersions(s.replacements[0].path)
	}
	if s.isOverBudget(110) {
		s.files, s.replacements = nil, nil
		s.byteCount.Store(0)
	}
}

// discardVersions removes the versions of path that no tree from s.floor on has, except one whose filter a search can extend.
func (s *Shard) discardVersions(path string) {
	_, newest, _ := s.files.Get(path)
	oldest := newest.findAt(s.floor)
	if oldest == nil {
		return
	}
	discarded, base := oldest.previous, oldest.findFiltered()
	if base == oldest || !oldest.hasText {
		base = nil
	}
	if oldest == newest && !oldest.hasText {
		discarded = oldest
		s.files.Delete(path)
	}
	for ; discarded != nil; discarded = discarded.previous {
		if discarded != base {
			s.byteCount.Add(-int64(versionOverheadBytes + len(path) + 8*len(discarded.filter)))
		}
	}
	if oldest.previous = base; base != nil {
		base.previous = nil
	}
}

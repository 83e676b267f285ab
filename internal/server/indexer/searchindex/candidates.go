package searchindex

import (
	"slices"

	"github.com/RaduBerinde/btreemap"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/model/search"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// One listing holds the shard's lock for at most maxVisitCount paths.
const maxVisitCount = 8192

// Candidate is a version that may have a match.
type Candidate struct {
	Path    string
	Version uint64
}

// Selection describes the files of one search.
type Selection struct {
	Slots     cluster.SlotSet
	Position  uint64
	Prefix    string
	Glob      search.Glob
	Condition Condition
}

// ListCandidates returns up to maxCount candidates after a path, in order, and the path through which they are complete, or "" at the end.
// It reports false if s lacks the selected tree.
func (s *Shard) ListCandidates(selection *Selection, after string, maxCount int) (candidates []Candidate, through string, hasTree bool) {
	s.mutex.RLock()
	if s.getThrough() < selection.Position {
		s.mutex.RUnlock()
		s.mutex.Lock()
		s.applyQueue()
		s.mutex.Unlock()
		s.mutex.RLock()
	}
	defer s.mutex.RUnlock()
	if s.files == nil || selection.Position < s.floor || selection.Position > s.getThrough() {
		return nil, "", false
	}
	stop, visitCount, hasOtherSlots := btreemap.Max[string](), 0, selection.Slots != s.slots
	if selection.Prefix != "" {
		after, stop = max(after, selection.Prefix+"/"), btreemap.LT(selection.Prefix+string('/'+1))
	}
	for path, newest := range s.files.Ascend(btreemap.GT(after), stop) {
		if hasOtherSlots && !selection.Slots.Contains(cluster.GetPathSlot(path)) {
			continue // it must not become through either, because another page may be incomplete there
		}
		live := newest.findAt(selection.Position)
		if live != nil && live.hasText && selection.Condition.admitsFilter(live.filter) && selection.Glob.MatchPath(path) {
			candidates = append(candidates, Candidate{path, live.position})
		}
		if visitCount++; visitCount == maxVisitCount || len(candidates) == maxCount {
			return candidates, path, true
		}
	}
	return candidates, "", true
}

// findVersion needs s.mutex. It returns nil unless s has exactly that version.
func (s *Shard) findVersion(path string, position uint64) *version {
	if s.files == nil {
		return nil
	}
	_, newest, _ := s.files.Get(path)
	if found := newest.findAt(position); found != nil && found.position == position {
		return found
	}
	return nil
}

// SelectCandidates is ListCandidates for files that the caller has listed in the store.
func (s *Shard) SelectCandidates(selection *Selection, files []protocol.StoredFile) (candidates []Candidate) {
	files = slices.DeleteFunc(files, func(file protocol.StoredFile) bool {
		return !search.IsSearchable(file.Mode, file.Size) || !selection.Glob.MatchPath(file.Path)
	})
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for index := range files {
		var filter Filter
		entry := &files[index].Entry
		if found := s.findVersion(entry.Path, entry.Version); found != nil {
			filter = found.filter
		}
		if selection.Condition.admitsFilter(filter) {
			candidates = append(candidates, Candidate{entry.Path, entry.Version})
		}
	}
	return candidates
}

// VisitContent verifies the content of file unless it has a filter, which it otherwise builds if s has that version and the memory.
// It passes the content to visit if condition admits it.
func (s *Shard) VisitContent(file *protocol.StoredFile, condition Condition, visit func(data []byte)) error {
	var options content.VisitOptions
	var filter Filter
	s.mutex.RLock()
	found := s.findVersion(file.Path, file.Version)
	if base := found.findFiltered(); base != nil {
		// The base of an applied delta is the previous write, so the last deltas of a chain are the last writes.
		filter, options = base.filter, content.VisitOptions{IsVerified: base == found, EditCount: found.ordinal - base.ordinal}
	}
	s.mutex.RUnlock()
	return content.VisitDecoded(&file.Entry, file.Parts, options, func(decoded content.Borrowed) {
		switch {
		case options.IsVerified:
		case found == nil || s.isOverBudget(filterBudgetPercent):
			filter = nil
		default:
			if filter = extendFilter(filter, decoded); filter == nil {
				filter = buildFilter(decoded.Data)
			}
			s.storeFilter(file.Path, file.Version, filter)
		}
		if condition.admitsFilter(filter) {
			visit(decoded.Data)
		}
	})
}

func (s *Shard) storeFilter(path string, position uint64, filter Filter) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if found := s.findVersion(path, position); found != nil && found.filter == nil {
		found.filter = filter
		s.byteCount.Add(int64(8 * len(filter)))
		s.discardVersions(path)
	}
}

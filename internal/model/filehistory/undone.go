package filehistory

import (
	"maps"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/linediff"
)

// UndoSearch finds the changes that a merge gives a side although that side has made and undone them.
type UndoSearch struct {
	current origin
	hunks   []hunk
	options UndoOptions
	// additions maps each distinctive line that hunks add to their indexes. isPresent has the lines of current.
	additions map[string][]int
	isPresent map[string]bool
	// held has the features of the previous version, and isClosed those that no older version can affect.
	held     map[feature]*episode
	isClosed map[feature]bool
	// isNewerAuthored is Version.IsAuthored of the previous version.
	isNewerAuthored bool
	// undone has the features that the side made and undid.
	undone map[feature]*episode
}

// UndoOptions are the parameters of NewUndoSearch.
type UndoOptions struct {
	// IsUnion means that different edits of the same lines do not conflict.
	IsUnion bool
	// CountsMergedChanges also counts a change that the side got from the other side, and undid itself.
	CountsMergedChanges bool
}

// feature is a part of a hunk that a version may have: an added line, the removal of a line, the whole file, or any edit there.
type feature struct {
	hunkIndex int
	kind      featureKind
	line      string
	lineIndex int
}

type featureKind uint8

const (
	addedLine featureKind = iota
	removedLine
	equalFile
	touchedRange
)

// episode is a run of versions with one feature.
type episode struct {
	// isExact means that a version had the change itself, and not another edit of those lines.
	// isExported means that upstream may have taken a version, and edited it in review.
	isExact, isExported bool
	// position is that of the oldest version.
	position uint64
	// isLostUpstream means that a version of AddUpstream lacked the feature. isDelivered means that older ones had it, none of them
	// from before position. isFinal means that no older one matters.
	isLostUpstream, isDelivered, isFinal bool
}

// NewUndoSearch takes a side's file before and after the merge.
func NewUndoSearch(current, merged File, options UndoOptions) *UndoSearch {
	s := &UndoSearch{
		current: newOrigin(current), options: options, additions: map[string][]int{}, isPresent: map[string]bool{},
		held: map[feature]*episode{}, isClosed: map[feature]bool{}, undone: map[feature]*episode{},
	}
	s.hunks = s.current.listHunks(merged)
	for _, line := range s.current.lines {
		s.isPresent[line] = true
	}
	for index, listed := range s.hunks {
		for line := range strings.Lines(listed.text) {
			if indexes := s.additions[line]; merged.isText() && linediff.IsDistinctive(line) && !slices.Contains(indexes, index) {
				s.additions[line] = append(indexes, index)
			}
		}
	}
	return s
}

// likeness says how much of a change a version has.
type likeness uint8

const (
	// differentText is an edit at that index which upstream cannot have turned into the change.
	differentText likeness = iota
	// editableText is one that a reviewer may have turned into the change.
	editableText
	sameText
)

// compareHunks takes two hunks that touch.
func (s *UndoSearch) compareHunks(edit, target hunk) likeness {
	switch {
	case edit == target:
		return sameText
	case target.start < 0 && (edit.start == target.start || target.start == wholeFileStart):
		return editableText
	case s.options.IsUnion, edit.start < 0 && edit.mode == 0:
		return differentText
	case edit.start == edit.end, edit.start < target.end && target.start < edit.end:
		return editableText
	}
	return differentText
}

func (s *UndoSearch) listFeatures(file File) map[feature]likeness {
	features, edits := map[feature]likeness{}, s.current.listHunks(file)
	for _, edit := range edits {
		for line := range strings.Lines(edit.text) {
			for _, index := range s.additions[line] {
				// A merge or a move changes the index of a line, so only a repeated one needs to be at the same index.
				if !s.isPresent[line] || edit.touches(s.hunks[index]) {
					features[feature{hunkIndex: index, kind: addedLine, line: line}] = sameText
				}
			}
		}
	}
	for index, target := range s.hunks {
		for _, edit := range listTouching(edits, target) {
			touched, compared := feature{hunkIndex: index, kind: touchedRange}, s.compareHunks(edit, target)
			features[touched] = max(features[touched], compared)
			if edit == target && target.start == wholeFileStart {
				features[feature{hunkIndex: index, kind: equalFile}] = sameText
			}
			if target.start < 0 {
				continue
			}
			if edit.start >= 0 && edit.isShortening() {
				compared = sameText
			} else if edit.start >= 0 {
				compared = editableText
			}
			for lineIndex := max(edit.start, target.start); lineIndex < min(edit.end, target.end); lineIndex++ {
				if linediff.IsDistinctive(s.current.lines[lineIndex]) {
					features[feature{hunkIndex: index, kind: removedLine, lineIndex: lineIndex}] = compared
				}
			}
		}
	}
	return features
}

// Add takes the next older version. The first is the side's current one.
func (s *UndoSearch) Add(version Version) {
	features := s.listFeatures(version.File)
	for held, run := range s.held {
		_, isHeld := features[held]
		if isHeld && !version.IsParent {
			continue
		}
		delete(s.held, held)
		if isHeld || !s.isNewerAuthored && !s.options.CountsMergedChanges {
			s.isClosed[held] = true
		} else if run.isExact || run.isExported {
			s.undone[held], s.isClosed[held] = run, true
		}
	}
	if version.IsParent {
		return
	}
	for held, compared := range features {
		if s.held[held] == nil && !s.isClosed[held] {
			if s.isClosed[held] = !s.isNewerAuthored; s.isNewerAuthored {
				s.held[held] = &episode{}
			}
		}
		if run := s.held[held]; run != nil {
			run.isExact, run.position = run.isExact || compared == sameText, version.Position
			run.isExported = run.isExported || compared == editableText && len(version.Exports) > 0
		}
	}
	s.isNewerAuthored = version.IsAuthored
}

// AddUpstream takes upstream's next older version, after all of the store's. If upstream has had an undone change since the store
// made it, and has lost it, then upstream knows both states, and makes the change again by its own decision.
func (s *UndoSearch) AddUpstream(version Version) {
	features := s.listFeatures(version.File)
	for undone, run := range s.undone {
		if _, isHeld := features[undone]; !isHeld {
			run.isLostUpstream, run.isFinal = true, run.isFinal || run.isDelivered
		} else if run.isLostUpstream && !run.isFinal {
			run.isDelivered, run.isFinal = version.Position >= run.position, version.Position < run.position
		}
	}
}

// NeedsUpstream reports whether an older version of upstream can change the result.
func (s *UndoSearch) NeedsUpstream() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(s.undone)), func(run *episode) bool { return !run.isFinal })
}

// AddGap says that the older versions are unknown. The side has then made each added line that the oldest version has.
// An absent line or file may not have existed yet, so that counts only with includesRemovals.
func (s *UndoSearch) AddGap(includesRemovals bool) {
	for held, run := range s.held {
		target := s.hunks[held.hunkIndex]
		isRemoval := target.text == "" && (target.start >= 0 || target.start == wholeFileStart && target.mode == 0)
		if held.kind == addedLine || held.kind == touchedRange && run.isExact && (includesRemovals || !isRemoval) {
			s.undone[held] = run
		}
	}
}

// Undo is the result of an UndoSearch.
type Undo struct {
	// Exists means that the merge has an undone change. IsExact means that it has the very lines of one.
	Exists, IsExact bool
	// Remainder is the merged file without the hunks that have such a change.
	Remainder File
}

// GetResult returns what the versions so far show.
func (s *UndoSearch) GetResult() (undo Undo) {
	isUndone := map[int]bool{}
	for undone, run := range s.undone {
		if !run.isDelivered {
			isUndone[undone.hunkIndex], undo.Exists, undo.IsExact = true, true, undo.IsExact || run.isExact
		}
	}
	var kept []hunk
	for index, listed := range s.hunks {
		if !isUndone[index] {
			kept = append(kept, listed)
		}
	}
	undo.Remainder = s.current.applyHunks(kept)
	return undo
}

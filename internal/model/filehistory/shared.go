package filehistory

import (
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/model/linediff"
)

// maxUpstreamVersions bounds the versions whose hunks a BaseSearch keeps. Beyond it, hunks conflict as they do in git.
const maxUpstreamVersions = 1000

// BaseSearch finds the hunks that both sides have had since the merge base. Those belong in the base, as after `git merge`.
type BaseSearch struct {
	base    origin
	isUnion bool
	// hasWholeExport is the argument of NewBaseSearch.
	hasWholeExport func(commit string, position uint64) bool
	// upstream has the versions without their contents, and upstreamHunks the difference from the base to each.
	upstream      []Version
	upstreamHunks [][]hunk
	// newerLines are those of the last version that AddUpstream took.
	newerLines []string
	candidates []*candidate
	isListed   map[hunk]bool
	isStarted  bool
}

// candidate is a hunk that upstream has had.
type candidate struct {
	hunk
	upstream, store tenure
	// isFloating means that the hunk is an insertion into a union file, where each side may have it at another index.
	isFloating bool
}

// tenure follows a candidate back through the versions of a side, to the base's lines that precede it.
type tenure struct {
	// isHeld means that the side has had the hunk, and isUndone that it has had the base's lines since.
	isHeld, isUndone bool
	// isUndoAuthored is that of the oldest version with those lines.
	isUndoAuthored bool
	// isExact means that a version had it as a whole hunk, at its index.
	isExact bool
	// isAuthored is that of the oldest version with the hunk. isComplete means that the base's lines precede that one.
	isAuthored, isComplete, isDone bool
	// isRepeated means that the side had the hunk before those lines too.
	isRepeated bool
	// exports are those of each version with the hunk. firstExports and firstCommit are those of the oldest.
	exports, firstExports []uint64
	firstCommit           string
	// newerText has the hunks that touch a floating one in the previous version. isVacated means that a version had none.
	newerText string
	isVacated bool
}

// NewBaseSearch returns a search that needs all calls of AddUpstream before the first of AddStored.
// hasWholeExport reports whether a commit of upstream has every change of the export of position.
func NewBaseSearch(base File, isUnion bool, hasWholeExport func(commit string, position uint64) bool) *BaseSearch {
	return &BaseSearch{base: newOrigin(base), isUnion: isUnion, hasWholeExport: hasWholeExport, isListed: map[hunk]bool{}}
}

// AddUpstream takes the next older version of upstream.
func (s *BaseSearch) AddUpstream(version Version) {
	if len(s.upstream) == maxUpstreamVersions {
		return
	}
	if s.isUnion && version.isText() {
		// A union merge puts the lines that a commit takes next to upstream's own, so they are only a part of a hunk.
		lines := linediff.SplitLines(version.Content)
		for _, edit := range linediff.ComputeEdits(lines, s.newerLines) {
			s.addInsertion(strings.Join(s.newerLines[edit.NewStart:edit.NewEnd], ""))
		}
		s.newerLines = lines
	}
	hunks := s.base.listHunks(version.File)
	for _, listed := range hunks {
		s.addCandidate(listed)
	}
	version.Content = nil
	s.upstream, s.upstreamHunks = append(s.upstream, version), append(s.upstreamHunks, hunks)
}

// addInsertion takes lines that the last version of AddUpstream added.
func (s *BaseSearch) addInsertion(text string) {
	if text == "" {
		return
	}
	for _, listed := range s.upstreamHunks[len(s.upstreamHunks)-1] {
		if listed.start >= 0 && listed.text != text && containsLines(listed.text, text) {
			s.addCandidate(hunk{start: listed.end, end: listed.end, text: text})
		}
	}
}

func (s *BaseSearch) addCandidate(added hunk) {
	if !s.isListed[added] {
		isFloating := s.isUnion && added.start >= 0 && added.start == added.end && !containsLines(string(s.base.Content), added.text)
		s.isListed[added], s.candidates = true, append(s.candidates, &candidate{hunk: added, isFloating: isFloating})
	}
}

func containsLines(text, lines string) bool {
	return strings.HasPrefix(text, lines) || strings.Contains(text, "\n"+lines)
}

// AddStored takes the next older version of the store.
func (s *BaseSearch) AddStored(version Version) {
	if !s.isStarted {
		s.isStarted = true
		s.candidates = slices.DeleteFunc(s.candidates, func(listed *candidate) bool {
			for index, upstream := range s.upstream {
				listed.upstream.addVersion(listed, upstream, s.upstreamHunks[index])
			}
			return !listed.upstream.isComplete
		})
	}
	if !slices.ContainsFunc(s.candidates, (*candidate).isOpen) {
		return
	}
	hunks := s.base.listHunks(version.File)
	for _, listed := range s.candidates {
		if listed.isOpen() && (listed.store.isHeld || !version.IsParent) {
			listed.store.addVersion(listed, version, hunks)
		}
	}
}

// isOpen reports whether older versions of the store can change the result.
func (c *candidate) isOpen() bool {
	return !c.store.isDone && (!c.store.isUndone || len(c.upstream.firstExports) > 0 || c.isFloating && !c.store.isVacated)
}

func (t *tenure) addVersion(target *candidate, version Version, hunks []hunk) {
	touching := listTouching(hunks, target.hunk)
	isExact := slices.Contains(touching, target.hunk)
	isHeld, isBase := isExact, len(touching) == 0
	if target.isFloating && version.Mode != 0 {
		isExact = slices.ContainsFunc(touching, func(listed hunk) bool { return listed.text == target.text })
		isHeld = slices.ContainsFunc(hunks, func(listed hunk) bool { return containsLines(listed.text, target.text) })
		isBase = !isHeld && !slices.ContainsFunc(hunks, func(listed hunk) bool { return sharesLine(listed.text, target.text) })
		text := joinTexts(touching)
		if isHeld && !t.isHeld && !t.isVacated && t.isUndoAuthored && hasNewLine(t.newerText, text) {
			t.isUndone = false // the next version rewrote the lines
		}
		t.newerText, t.isVacated = text, t.isVacated || len(touching) == 0
	}
	switch {
	case t.isDone:
		t.isRepeated = t.isRepeated || isHeld
	case isHeld && version.IsParent:
		t.isDone = true
	case isHeld:
		t.isHeld, t.isExact, t.isAuthored = true, t.isExact || isExact, version.IsAuthored
		t.exports, t.firstExports, t.firstCommit = append(t.exports, version.Exports...), version.Exports, version.Commit
	case isBase && t.isHeld:
		t.isComplete, t.isDone = true, true
	case isBase:
		t.isUndone, t.isUndoAuthored = true, version.IsAuthored
	}
}

func joinTexts(hunks []hunk) string {
	var text strings.Builder
	for _, listed := range hunks {
		text.WriteString(listed.text)
	}
	return text.String()
}

func hasNewLine(text, older string) bool {
	for line := range strings.Lines(text) {
		if linediff.IsDistinctive(line) && !containsLines(older, line) {
			return true
		}
	}
	return false
}

func sharesLine(text, other string) bool {
	for line := range strings.Lines(other) {
		if linediff.IsDistinctive(line) && containsLines(text, line) {
			return true
		}
	}
	return false
}

// isShared reports whether the facts show that upstream has had the store's own hunk.
// If a side has undone it, equal text is not enough, because the other side may have written that by itself.
func (s *BaseSearch) isShared(c *candidate) bool {
	isQuoted := func(position uint64) bool { return slices.Contains(c.store.exports, position) }
	switch {
	case !c.store.isComplete || !c.store.isAuthored || !c.store.isExact:
		return false
	case c.store.isUndone:
		return c.store.isUndoAuthored && !c.upstream.isRepeated && slices.ContainsFunc(c.upstream.firstExports, isQuoted)
	}
	isTaken := func(position uint64) bool { return s.hasWholeExport(c.upstream.firstCommit, position) }
	return !c.upstream.isUndone ||
		c.upstream.isUndoAuthored && (slices.ContainsFunc(c.upstream.firstExports, isQuoted) || slices.ContainsFunc(c.store.exports, isTaken))
}

// GetBase returns the base with upstream's newest shared hunks, and the first export that had each of them.
func (s *BaseSearch) GetBase() (_ File, exports []uint64) {
	var shared []hunk
	for _, listed := range s.candidates {
		isSuperseded := func(newer hunk) bool {
			if listed.isFloating && newer.start == newer.end {
				return sharesLine(newer.text, listed.text)
			}
			return newer.touches(listed.hunk)
		}
		if !slices.ContainsFunc(shared, isSuperseded) && s.isShared(listed) {
			if shared = append(shared, listed.hunk); len(listed.store.exports) > 0 {
				exports = append(exports, slices.Min(listed.store.exports))
			}
		}
	}
	slices.Reverse(shared)
	return s.base.applyHunks(shared), exports
}

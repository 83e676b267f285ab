package checkout

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

const reasonIgnoredMove = "it is ignored, but was a tracked file before its directory was renamed; save it with `cutlog save --include`"

// fileMove pairs a deleted file with the path that a save would omit.
type fileMove struct{ source, target string }

// directoryRename holds a fileMove's paths without their common suffix. Each is empty or ends in a slash.
type directoryRename struct{ from, to string }

func (m fileMove) getDirectoryRename() directoryRename {
	for m.source != "" && m.target != "" && path.Base(m.source) == path.Base(m.target) {
		m = fileMove{getParentPath(m.source), getParentPath(m.target)}
	}
	return directoryRename{localfs.JoinPath(m.source, ""), localfs.JoinPath(m.target, "")}
}

// scanIgnoredMoves finds the deleted files that a directory rename has put at ignored paths. It adds those in includedPaths.
func (s *scanner) scanIgnoredMoves() error {
	var deletedPaths []string
	isAdded := map[string]bool{}
	for _, edit := range s.changes.Files {
		if isAdded[edit.Path] = edit.Kind == Added; edit.Kind == Deleted {
			deletedPaths = append(deletedPaths, edit.Path)
		}
	}
	if len(deletedPaths) == 0 {
		return nil
	}
	cursor, hasSavedMove := localfs.NewCursor(s.root), map[directoryRename]bool{}
	defer cursor.Close()
	slices.Sort(deletedPaths)
	candidates := s.listIgnoredMoveCandidates(cursor, deletedPaths)
	isFound := map[string]bool{}
	for _, move := range candidates {
		directory, name, err := cursor.OpenParent(move.target)
		if err != nil || isFound[move.target] || isAdded[move.target] {
			continue
		}
		info, err := directory.Lstat(name)
		if err != nil || info.IsDir() || localfs.GetMode(info) == 0 {
			continue
		}
		rename := move.getDirectoryRename()
		if _, isKnown := hasSavedMove[rename]; !isKnown {
			hasSavedMove[rename] = rename.hasAddedTarget(deletedPaths, isAdded)
		}
		if !hasSavedMove[rename] && !s.isMoveOfIgnoredFile(cursor, move) {
			continue
		}
		if isFound[move.target] = true; isSelected(move.target, s.includedPaths) {
			if directory, _, err = cursor.OpenParent(move.target); err != nil {
				return fmt.Errorf("read %q: %w", move.target, err)
			}
			s.addNewFile(directory, move.target, info)
		} else {
			s.addSkipped(move.target, reasonIgnoredMove)
			s.changes.ignoredMoves = append(s.changes.ignoredMoves, move)
		}
	}
	return nil
}

// hasAddedTarget reports whether the rename maps one of deletedPaths, which are sorted, to an added file.
func (r directoryRename) hasAddedTarget(deletedPaths []string, isAdded map[string]bool) bool {
	index, _ := slices.BinarySearch(deletedPaths, r.from)
	for ; index < len(deletedPaths) && strings.HasPrefix(deletedPaths[index], r.from); index++ {
		if isAdded[r.to+deletedPaths[index][len(r.from):]] {
			return true
		}
	}
	return false
}

// listIgnoredMoveCandidates pairs each ignored child of an untracked directory with the deletedPaths that have its name as a component.
// It lists no ignored directory, and a target need not exist.
func (s *scanner) listIgnoredMoveCandidates(cursor *localfs.Cursor, deletedPaths []string) (candidates []fileMove) {
	if len(s.changes.untrackedDirectories) == 0 {
		return nil
	}
	suffixesByName := map[string]map[string]string{}
	for _, deletedPath := range deletedPaths {
		for ancestor := deletedPath; ancestor != ""; ancestor = getParentPath(ancestor) {
			name := path.Base(ancestor)
			if suffixesByName[name] == nil {
				suffixesByName[name] = map[string]string{}
			}
			suffixesByName[name][deletedPath] = deletedPath[len(ancestor):]
		}
	}
	for _, directory := range slices.Sorted(slices.Values(s.changes.untrackedDirectories)) {
		entries, _ := listEntries(cursor, directory) // the scan has listed it
		if hasRepository(entries) {
			continue
		}
		for _, entry := range entries {
			childPath, suffixes := directory+"/"+entry.Name(), suffixesByName[entry.Name()]
			if suffixes == nil {
				continue
			} else if isIgnored, _ := s.withheld.isIgnored(childPath, entry.IsDir()); !isIgnored {
				continue
			}
			for _, source := range slices.Sorted(maps.Keys(suffixes)) {
				target := childPath + suffixes[source]
				if s.isPathSelected(target) && s.isInsidePrefixes(target, false) && !s.newlyIgnoredPaths[target] && !isAtOrBelow(target, source) {
					candidates = append(candidates, fileMove{source, target})
				}
			}
		}
	}
	return candidates
}

// isMoveOfIgnoredFile requires that a rule matches the source too, because a move from an unignored path to an ignored one is a deletion.
// The target must have the source's inode, or its content if the source's directory is absent.
func (s *scanner) isMoveOfIgnoredFile(cursor *localfs.Cursor, move fileMove) bool {
	if isIgnored, _ := s.withheld.isIgnored(move.source, false); !isIgnored {
		return false
	}
	missing, _ := s.withheld.loadMissingFiles() // the scan has decoded these records
	if missing.findRenameSource(cursor, move.target) == move.source {
		return true
	} else if from := move.getDirectoryRename().from; from == "" || s.hasPath(from) {
		return false
	}
	local, err := inspectPath(cursor, move.target, &record{})
	return err == nil && missing.byHash[local.sha256] != ""
}

// checkIgnoredMoves refuses to publish only the deletions of changes.ignoredMoves.
func checkIgnoredMoves(options SaveOptions, changes *LocalChanges) error {
	moves := changes.ignoredMoves
	if len(moves) == 0 {
		return nil
	}
	inclusion := options
	inclusion.IncludedPaths = slices.Clone(options.IncludedPaths)
	for _, move := range moves[:min(len(moves), maxAdvisedPaths)] {
		inclusion.IncludedPaths = append(inclusion.IncludedPaths, move.target)
	}
	return fmt.Errorf("%s may have moved to %s, which is ignored; in the checkout's root, run `cutlog save %s` to publish the move, or %s",
		gitformat.QuotePath(moves[0].source), gitformat.QuotePath(moves[0].target),
		formatSaveArguments(inclusion), formatDeletionAdvice(moves, options))
}

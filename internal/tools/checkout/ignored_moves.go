package checkout

import (
	"fmt"
	"io/fs"
	"path"
	"slices"

	"github.com/civet-labs/cutlog/internal/tools/git/gitformat"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

const reasonIgnoredMove = "it is ignored, but was a tracked file before its directory was renamed; save it with `cutlog save --include`"

// fileMove pairs a deleted file with the path that a save would omit.
type fileMove struct{ source, target string }

// scanIgnoredMoves finds the deleted files that a directory rename has put at ignored paths. It adds those in includedPaths.
// Only a recorded inode identifies such a file: its name or its content may be that of an ignored file that was never tracked.
func (s *scanner) scanIgnoredMoves() error {
	isSource, isAdded := map[string]bool{}, map[string]bool{}
	for _, edit := range s.changes.Files {
		if edit.Kind == Added {
			isAdded[edit.Path] = true
		} else if edit.Kind == Deleted && len(s.changes.untrackedDirectories) > 0 {
			// A move from an unignored path to an ignored one is a deletion.
			isIgnored, _ := s.withheld.isIgnored(edit.Path, false)
			if parent := getParentPath(edit.Path); isIgnored && parent != "" && !s.hasPath(parent) {
				isSource[edit.Path] = true
			}
		}
	}
	if len(isSource) == 0 {
		return nil
	}
	missing, err := s.withheld.loadMissingFiles()
	if err != nil {
		return err
	}
	cursor := localfs.NewCursor(s.root)
	defer cursor.Close()
	for _, target := range s.listIgnoredMoveCandidates(cursor) {
		source := missing.findRenameSource(cursor, target)
		if !isSource[source] || isAdded[target] || path.Base(source) != path.Base(target) {
			continue
		} else if !isSelected(target, s.includedPaths) {
			s.addSkipped(target, reasonIgnoredMove)
			s.changes.ignoredMoves = append(s.changes.ignoredMoves, fileMove{source, target})
			continue
		}
		directory, name, err := cursor.OpenParent(target)
		var info fs.FileInfo
		if err == nil {
			info, err = directory.Lstat(name)
		}
		if err != nil {
			return fmt.Errorf("read %q: %w", target, err)
		}
		s.addNewFile(directory, target, info)
	}
	return nil
}

// listIgnoredMoveCandidates returns the selected, ignored files in the untracked directories. It lists no ignored directory.
func (s *scanner) listIgnoredMoveCandidates(cursor *localfs.Cursor) (candidates []string) {
	for _, directory := range slices.Sorted(slices.Values(s.changes.untrackedDirectories)) {
		entries, _ := listEntries(cursor, directory) // the scan has listed it
		if hasRepository(entries) {
			continue
		}
		for _, entry := range entries {
			target := directory + "/" + entry.Name()
			if entry.IsDir() || !s.isPathSelected(target) || !s.isInsidePrefixes(target, false) || s.newlyIgnoredPaths[target] {
				continue
			} else if isIgnored, _ := s.withheld.isIgnored(target, false); isIgnored {
				candidates = append(candidates, target)
			}
		}
	}
	return candidates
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
	return fmt.Errorf("%s has moved to %s, which is ignored; in the checkout's root, run `cutlog save %s` to publish the move, or %s",
		gitformat.QuotePath(moves[0].source), gitformat.QuotePath(moves[0].target),
		formatSaveArguments(inclusion), formatDeletionAdvice(moves, options))
}

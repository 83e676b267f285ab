package checkout

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// EditKind says how a local file differs from its base.
type EditKind string

// The edit kinds.
const (
	Added    EditKind = "added"
	Modified EditKind = "modified"
	Deleted  EditKind = "deleted"
)

// LocalChange is one local edit.
type LocalChange struct {
	Path string
	Kind EditKind
	// Mode is 0 for a deleted file.
	Mode client.Mode
	// Conflict is set while a conflict from a sync is unresolved.
	Conflict ConflictKind

	base record
	size int64
	// isNewFile is false for an Added file that was tracked until the store deleted it.
	isNewFile bool
}

// LocalChanges are a checkout's edits, and the untracked paths that are neither ignored nor savable. Both are sorted.
type LocalChanges struct {
	Files   []LocalChange
	Skipped []Omission

	rules *ruleFiles
	// submodules are the directories of the scanned submodules, in no order.
	submodules []string
	// replacedFiles are the deletions of tracked files above a selected path, which are not selected themselves.
	replacedFiles []LocalChange
}

// ListChanges finds the local edits, without the network. It reads only files whose signature has changed.
func (c *Checkout) ListChanges(ctx context.Context) (*LocalChanges, error) {
	return c.scanPaths(ctx, nil, nil)
}

func (c *Checkout) checkSyncIsFinished() error {
	if target := c.metadata.SyncTarget; target != nil {
		return fmt.Errorf("the sync to position %d was interrupted; finish it with `cutlog sync`, "+
			"or choose a position, as in `cutlog sync --at %d`", target.Position, c.GetPosition())
	}
	return nil
}

// scanPaths is ListChanges with the scanner's selectedPaths and includedPaths.
func (c *Checkout) scanPaths(ctx context.Context, selectedPaths, includedPaths []string) (*LocalChanges, error) {
	if err := c.checkSyncIsFinished(); err != nil {
		return nil, err
	}
	// An interrupted command may have changed the rules already.
	if _, err := c.withholdExposedPaths(); err != nil {
		return nil, err
	}
	if err := c.pruneConflicts(); err != nil {
		return nil, err
	}
	newlyIgnoredFiles, err := c.refreshNewlyIgnoredFiles()
	if err != nil {
		return nil, err
	}
	startTime, err := c.readFileSystemClock()
	if err != nil {
		return nil, err
	}
	scan := &scanner{
		Checkout: c, prefixes: c.GetSettings().Prefixes, selectedPaths: selectedPaths, includedPaths: includedPaths,
		startTime: startTime, refreshed: map[string]record{},
	}
	if scan.withheld, err = loadWithheldSet(c); err != nil {
		return nil, err
	}
	err = c.viewState(func(state *transaction) error {
		scan.conflicts, scan.markerLabels = state.readBucket(conflictsBucket), state.readBucket(markersBucket)
		return scan.addDeferredDeletions(state)
	})
	if err != nil {
		return nil, err
	}
	scan.changes.rules = scan.withheld.rules
	scan.conflictPaths = localfs.AddAncestors(maps.Keys(scan.conflicts))
	scan.newlyIgnoredPaths = localfs.AddAncestors(slices.Values(newlyIgnoredFiles))
	if err := scan.scanCheckout(ctx); err != nil {
		return nil, err
	}
	slices.SortFunc(scan.changes.Files, func(left, right LocalChange) int { return strings.Compare(left.Path, right.Path) })
	slices.SortFunc(scan.changes.Skipped, func(left, right Omission) int { return strings.Compare(left.Path, right.Path) })
	if len(selectedPaths) == 0 {
		err = c.acceptMatchingState(&scan.changes)
	}
	return &scan.changes, errors.Join(err, scan.storeFindings())
}

// storeFindings records the new signatures and the new paths of conflicts and withheld files.
// It forgets the conflicts at paths that no longer have an edit.
func (s *scanner) storeFindings() error {
	changedConflicts := map[string]ConflictKind{}
	for path := range s.conflicts {
		if s.isPathSelected(path) {
			changedConflicts[path] = ""
		}
	}
	for _, edit := range s.changes.Files {
		isBoundToPath := edit.Conflict == ConflictMarkers || edit.Conflict == ConflictDeletedInStore && !edit.isNewFile
		if delete(changedConflicts, edit.Path); isBoundToPath && s.conflicts[edit.Path] == "" {
			changedConflicts[edit.Path] = edit.Conflict
		}
	}
	withheldEntries, err := s.withheld.listChangedEntries()
	if len(s.selectedPaths) > 0 {
		withheldEntries = s.withheld.matches // a file that has left its path may be outside the selection
	}
	if err != nil || len(s.refreshed)+len(changedConflicts)+len(withheldEntries) == 0 {
		return err
	}
	return s.updateState(func(state *transaction) error {
		for _, path := range slices.Sorted(maps.Keys(s.refreshed)) {
			refreshed := s.refreshed[path]
			if err := state.setRecord(path, refreshed.fileState, &refreshed); err != nil {
				return err
			}
		}
		for path, kind := range changedConflicts {
			if err := state.setConflict(path, kind); err != nil {
				return err
			}
		}
		return state.putWithheldEntries(withheldEntries)
	})
}

func listOmittedPaths(omissions []Omission, reason string) (paths []string) {
	for _, omission := range omissions {
		if omission.Reason == reason {
			paths = append(paths, omission.Path)
		}
	}
	return paths
}

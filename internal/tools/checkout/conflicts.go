package checkout

import (
	"errors"
	"fmt"
	"path"
	"regexp"

	"github.com/civet-labs/cutlog/internal/tools/diff/linediff"
)

// closingMarker matches the last line of a conflict, and captures its label.
var closingMarker = regexp.MustCompile(`\n>>>>>>> (position [0-9]+)`)

func formatMarkerLabel(version uint64) string { return fmt.Sprintf("position %d", version) }

func findMarkerLabels(content []byte) (labels []string) {
	for _, match := range closingMarker.FindAllSubmatch(content, -1) {
		labels = append(labels, string(match[1]))
	}
	return labels
}

func (t *transaction) addMarkerLabel(label string) error {
	return t.Bucket(markersBucket).Put([]byte(label), []byte{})
}

// addUnreportedConflict records a conflict with a stored version. Every sync reports it until MarkReported is called.
func (t *transaction) addUnreportedConflict(path string, kind ConflictKind, version uint64) (err error) {
	if kind == ConflictMarkers {
		err = t.addMarkerLabel(formatMarkerLabel(version))
	}
	return errors.Join(err, t.setConflict(path, kind), t.Bucket(unreportedBucket).Put([]byte(path), []byte{}))
}

// findConflict returns the unresolved conflict of an edited file, also if it was moved or copied from the path at which that arose.
func (s *scanner) findConflict(edit *LocalChange, content []byte) ConflictKind {
	switch kind := ConflictKind(s.conflicts[edit.Path]); {
	case kind == ConflictMarkers && !linediff.HasConflictMarkers(content):
		return ""
	case kind != "":
		return kind
	}
	if len(s.markerLabels) > 0 {
		for _, label := range findMarkerLabels(content) {
			if _, isWritten := s.markerLabels[label]; isWritten {
				return ConflictMarkers
			}
		}
	}
	if edit.Kind == Added && s.movedConflictNames[path.Base(edit.Path)] {
		return ConflictDeletedInStore
	}
	return ""
}

// listMovedConflictNames returns the names of the untracked files that have a conflict and have left their paths.
// A tracked one leaves a deletion, which keeps the conflict.
func (s *scanner) listMovedConflictNames() map[string]bool {
	names := map[string]bool{}
	for conflictPath, kind := range s.conflicts {
		if ConflictKind(kind) == ConflictDeletedInStore && !s.hasPath(conflictPath) {
			names[path.Base(conflictPath)] = true
		}
	}
	return names
}

// forgetSavedMarkers makes ordinary text of the markers that the user has saved on purpose.
func (c *Checkout) forgetSavedMarkers(labels []string) error {
	if len(labels) == 0 {
		return nil
	}
	return c.updateState(func(state *transaction) (err error) {
		for _, label := range labels {
			err = errors.Join(err, state.Bucket(markersBucket).Delete([]byte(label)))
		}
		return err
	})
}

func (c *Checkout) listUnreportedConflicts() (conflicts []Conflict, err error) {
	err = c.viewState(func(state *transaction) error {
		return state.Bucket(unreportedBucket).ForEach(func(path, _ []byte) error {
			conflicts = append(conflicts, Conflict{string(path), ConflictKind(state.Bucket(conflictsBucket).Get(path))})
			return nil
		})
	})
	return conflicts, err
}

// MarkReported stops later syncs from repeating result.Conflicts and result.Preserved.
func (c *Checkout) MarkReported(result *SyncResult) error {
	return errors.Join(c.MarkPreservedFilesReported(), c.updateState(func(state *transaction) (err error) {
		for _, conflict := range result.Conflicts {
			err = errors.Join(err, state.Bucket(unreportedBucket).Delete([]byte(conflict.Path)))
		}
		return err
	}))
}

package checkout

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"syscall"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/linediff"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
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

// formatFileLabel identifies a file that has ConflictDeletedInStore, and so no marker, by its name and content.
func formatFileLabel(filePath string, contentHash client.Hash) string {
	return fmt.Sprintf("file %x %s", contentHash[:], path.Base(filePath))
}

// splitLabelPaths decodes a value of markersBucket. Equal files in several directories share a label.
func splitLabelPaths(value string) []string {
	return strings.FieldsFunc(value, func(character rune) bool { return character == 0 })
}

func (t *transaction) getLabelPaths(label string) []string {
	return splitLabelPaths(string(t.Bucket(markersBucket).Get([]byte(label))))
}

// setLabelPaths deletes label if paths is empty.
func (t *transaction) setLabelPaths(label string, paths []string) error {
	if len(paths) == 0 {
		return t.Bucket(markersBucket).Delete([]byte(label))
	}
	slices.Sort(paths)
	return t.Bucket(markersBucket).Put([]byte(label), []byte(strings.Join(slices.Compact(paths), "\x00")))
}

func (t *transaction) addFileLabel(path string, contentHash client.Hash) error {
	label := formatFileLabel(path, contentHash)
	return t.setLabelPaths(label, append(t.getLabelPaths(label), path))
}

// resolveConflict ends any conflict at path, whose local and stored files both have contentHash.
func (t *transaction) resolveConflict(path string, contentHash client.Hash) error {
	label := formatFileLabel(path, contentHash)
	otherPaths := slices.DeleteFunc(t.getLabelPaths(label), func(origin string) bool { return origin == path })
	return errors.Join(t.setConflict(path, ""), t.setLabelPaths(label, otherPaths))
}

// deleteFileLabels deletes the labels of the conflicts that arose at the paths for which isResolved returns true.
func (t *transaction) deleteFileLabels(isResolved func(path string) bool) (err error) {
	for label, value := range t.readBucket(markersBucket) {
		if value != "" {
			err = errors.Join(err, t.setLabelPaths(label, slices.DeleteFunc(splitLabelPaths(value), isResolved)))
		}
	}
	return err
}

// lacksFile reports whether path is absent or a directory.
func (c *Checkout) lacksFile(path string) bool { return lacksFileIn(c.root, path) }

func lacksFileIn(directory *os.Root, path string) bool {
	info, err := directory.Lstat(path)
	return localfs.IsAbsent(err) || errors.Is(err, syscall.ENOTDIR) || err == nil && info.IsDir()
}

// pruneConflicts ends each conflict whose file both sides have deleted, so that a later file at its path is new.
// The label stays, so the conflict resumes if the same content returns. It also ends those whose removed directory has returned.
func (c *Checkout) pruneConflicts() error {
	var resolvedPaths []string
	err := c.viewState(func(state *transaction) error {
		return state.Bucket(conflictsBucket).ForEach(func(path, _ []byte) error {
			directory := state.Bucket(removedDirectoriesBucket).Get(path)
			if state.records.Get(path) == nil && state.Bucket(deletionsBucket).Get(path) == nil && c.lacksFile(string(path)) ||
				directory != nil && state.isTrackedAtOrBelow(string(directory)) {
				resolvedPaths = append(resolvedPaths, string(path))
			}
			return nil
		})
	})
	if err != nil || len(resolvedPaths) == 0 {
		return err
	}
	return c.updateState(func(state *transaction) (err error) {
		for _, path := range resolvedPaths {
			err = errors.Join(err, state.setConflict(path, ""))
		}
		return err
	})
}

// needsResolvedFlag reports whether no edit of the file ends the conflict.
func (k ConflictKind) needsResolvedFlag() bool { return k != "" && k != ConflictMarkers }

// printedBySave, as a value in unreportedBucket, says that a refused save has printed the conflict.
const printedBySave = "save"

// isUnseen reports whether no command has printed the conflict at path, so that no --resolved can mean it.
func (t *transaction) isUnseen(path string) bool {
	value := t.Bucket(unreportedBucket).Get([]byte(path))
	return value != nil && string(value) != printedBySave
}

// listUnresolved returns those of conflicts that resolvedPaths do not cover, and whether any of them is unseen.
func (c *Checkout) listUnresolved(conflicts []Conflict, resolvedPaths []string) (unresolved []Conflict, hasUnseen bool, err error) {
	err = c.viewState(func(state *transaction) error {
		for _, conflict := range conflicts {
			if isUnseen := state.isUnseen(conflict.Path); isUnseen || !isSelected(conflict.Path, resolvedPaths) {
				unresolved, hasUnseen = append(unresolved, conflict), hasUnseen || isUnseen
			}
		}
		return nil
	})
	return unresolved, hasUnseen, err
}

// MarkSeen lets SaveOptions.ResolvedPaths resolve conflicts, which a refused save has printed. The next sync still reports them.
func (c *Checkout) MarkSeen(conflicts []Conflict) error {
	return c.updateState(func(state *transaction) (err error) {
		for _, conflict := range conflicts {
			if state.isUnseen(conflict.Path) {
				err = errors.Join(err, state.Bucket(unreportedBucket).Put([]byte(conflict.Path), []byte(printedBySave)))
			}
		}
		return err
	})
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
	case kind == ConflictMarkers && !linediff.HasConflictMarkers(content), kind == ConflictRenamedInStore && edit.Kind != Deleted:
		return ""
	case kind != "":
		return kind
	}
	if len(s.markerLabels) == 0 {
		return ""
	}
	for _, label := range findMarkerLabels(content) {
		if _, isWritten := s.markerLabels[label]; isWritten {
			return ConflictMarkers
		}
	}
	if slices.ContainsFunc(s.listConflictOrigins(edit, content), func(path string) bool { return path == edit.Path || s.lacksFile(path) }) {
		return ConflictDeletedInStore
	}
	return ""
}

// listConflictOrigins returns the paths at which a file with the name and content of an added one got ConflictDeletedInStore.
func (s *scanner) listConflictOrigins(edit *LocalChange, content []byte) []string {
	if edit.Kind != Added || len(content) == 0 {
		return nil
	}
	return splitLabelPaths(s.markerLabels[formatFileLabel(edit.Path, sha256.Sum256(content))])
}

// isDeletedInStore reports whether ConflictDeletedInStore arose at path itself.
func (s *scanner) isDeletedInStore(path string) bool {
	return ConflictKind(s.conflicts[path]) == ConflictDeletedInStore
}

// forgetSavedMarkers makes ordinary text of the markers that the user has saved on purpose.
// Each file label among labels ends the conflict of one file that has left its path.
func (c *Checkout) forgetSavedMarkers(labels []string) error {
	if len(labels) == 0 {
		return nil
	}
	return c.updateState(func(state *transaction) (err error) {
		for _, label := range labels {
			paths := state.getLabelPaths(label)
			if index := slices.IndexFunc(paths, c.lacksFile); index >= 0 {
				paths = slices.Delete(paths, index, index+1)
			}
			err = errors.Join(err, state.setLabelPaths(label, paths))
		}
		return err
	})
}

// listUnreportedConflicts omits a removed directory before the latest position, where it may only be too early for that directory.
func (c *Checkout) listUnreportedConflicts() (conflicts []Conflict, err error) {
	err = c.viewState(func(state *transaction) error {
		return state.Bucket(unreportedBucket).ForEach(func(path, _ []byte) error {
			if kind := state.getConflict(string(path)); kind != ConflictDirectoryRemoved || state.Head.Position >= state.LatestPosition {
				conflicts = append(conflicts, Conflict{string(path), kind})
			}
			return nil
		})
	})
	return conflicts, err
}

// MarkReported stops later syncs from repeating result.Conflicts, result.Renamed and result.Preserved.
func (c *Checkout) MarkReported(result *SyncResult) error {
	return errors.Join(c.displaced.MarkPreservedFilesReported(), c.updateState(func(state *transaction) (err error) {
		for _, conflict := range result.Conflicts {
			err = errors.Join(err, state.Bucket(unreportedBucket).Delete([]byte(conflict.Path)))
		}
		for _, rename := range result.Renamed {
			err = errors.Join(err, state.Bucket(renamesBucket).Delete([]byte(rename.To)))
		}
		return err
	}))
}

package storemerge

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/filemerge"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/tools/git/gitrepo"
	"github.com/civet-labs/cutlog/internal/tools/pathedit"
)

// The files of an export are unknown if it has expired, or if an earlier release made it, which left no record.
// A change of the merge that may come from such an export, and undo a later edit, is then a conflict of the whole file.

// unknownExportCheck examines the changes of one merge.
type unknownExportCheck struct {
	*Bases
	storeTree, result string
	// changes maps each path that the merge changes to its file in storeTree and in result.
	changes map[string][2]gitrepo.File
	// newPaths has the renames among changes.
	newPaths  map[string]string
	conflicts map[string]Conflict
}

// checkUnknownExports is a resultCheck.
func (b *Bases) checkUnknownExports(ctx context.Context, storeTree, result string, conflicts map[string]Conflict) (_ string, err error) {
	mayLackRecords := !b.recordsExports && len(b.ancestors) > 0
	legacyStart, legacyEnd := b.findLegacyRange()
	if storeTree == result || len(b.expiredExports) == 0 && !mayLackRecords && legacyStart >= legacyEnd {
		return result, nil
	}
	check := unknownExportCheck{b, storeTree, result, map[string][2]gitrepo.File{}, nil, map[string]Conflict{}}
	for sides, err := range b.merger.StreamDifferences(ctx, "", storeTree, result, "--") {
		if err != nil {
			return "", err
		}
		check.changes[sides[0].Path] = sides
	}
	if check.newPaths, err = b.merger.FindRenames(ctx, storeTree, result); err != nil {
		return "", err
	}
	if err := check.checkExpiredExports(ctx); err != nil {
		return "", err
	}
	if mayLackRecords {
		if err := check.checkUnrecordedExports(ctx, b.findLastImportPosition()); err != nil {
			return "", err
		}
	}
	if legacyStart < legacyEnd {
		if err := check.checkLegacyEdits(ctx, legacyStart, legacyEnd); err != nil {
			return "", err
		}
	}
	for oldPath, newPath := range check.newPaths {
		if conflict := cmp.Or(check.conflicts[oldPath], check.conflicts[newPath]); conflict.Reason != "" {
			check.conflicts[oldPath], check.conflicts[newPath] = conflict, conflict
		}
	}
	for path, conflict := range check.conflicts {
		conflict.Path = path
		conflicts[path] = conflict
	}
	if b.merger.Winner != protocol.StoreWins {
		return result, nil
	}
	return b.merger.overlayTree(ctx, result, storeTree, slices.Collect(maps.Keys(check.conflicts)))
}

// findLastImportPosition skips the merged exports: git's merge of one keeps what a squash took from an earlier export.
func (b *Bases) findLastImportPosition() uint64 {
	for index, listed := range slices.Backward(b.ancestors) {
		if listed.record.Commit != "" || index == 0 {
			return listed.position
		}
	}
	return 0
}

func (c unknownExportCheck) checkExpiredExports(ctx context.Context) error {
	if len(c.expiredExports) == 0 {
		return nil
	}
	slices.SortFunc(c.expiredExports, func(left, right export) int { return cmp.Compare(left.position, right.position) })
	oldest := c.expiredExports[0]
	err := c.addLaterVersions(ctx, oldest.position, fmt.Sprintf("the source may undo what agents did after the export of position %d, "+
		"which was collected, and whose commit %s the clone lacks", oldest.position, oldest.commit))
	if len(c.conflicts) > 0 { // the merge is saved only if a side is chosen
		c.takenPosition = max(c.takenPosition, c.expiredExports[len(c.expiredExports)-1].position)
	}
	return err
}

// addLaterVersions adds a conflict for each changed path, unless the store has had its version since position.
func (c unknownExportCheck) addLaterVersions(ctx context.Context, position uint64, reason string) error {
	paths := map[string]bool{}
	for path := range c.changes {
		paths[path] = true
	}
	entries, err := c.merger.statPaths(ctx, c.snapshot, paths)
	for _, entry := range entries {
		if entry.Version == 0 || entry.Version > position {
			c.conflicts[entry.Path] = Conflict{Reason: reason, ExportPosition: position}
		}
	}
	return err
}

func (c unknownExportCheck) addRestoredVersion(path string, position uint64) {
	c.conflicts[path] = Conflict{ExportPosition: position, Reason: fmt.Sprintf(
		"the source restores what agents changed or reverted after position %d, which an earlier release may have exported", position)}
}

// checkUnrecordedExports takes each version after position since for an exported one.
func (c unknownExportCheck) checkUnrecordedExports(ctx context.Context, since uint64) error {
	if since == c.snapshot.Position() {
		return nil
	} else if c.retention.CheckChange(since+1) != nil {
		return c.addLaterVersions(ctx, since, "the source may undo what agents did after an export of an earlier release, which was collected")
	}
	versions, deleted, err := c.loadVersions(ctx, since)
	if err != nil {
		return err
	}
	reader, err := c.merger.OpenObjectReader(ctx)
	if err != nil {
		return err
	}
	defer reader.Close()
	for path, pathVersions := range versions {
		if err := c.checkVersions(ctx, reader, path, pathVersions); err != nil {
			return err
		}
	}
	if len(deleted) == 0 {
		return nil
	}
	// A squash may have taken a file that agents created and deleted under another name.
	withDeleted, err := c.merger.overlayEntries(ctx, c.storeTree, slices.Collect(maps.Values(deleted)))
	if err != nil {
		return err
	}
	newPaths, err := c.merger.FindRenames(ctx, withDeleted, c.result)
	for oldPath, newPath := range newPaths {
		if entry, isDeleted := deleted[oldPath]; isDeleted {
			c.addRestoredVersion(newPath, entry.Version)
		}
	}
	return err
}

// pastVersion is the result of a put, or of a deletion, whose entry has only its path.
type pastVersion struct {
	client.Entry
	position uint64
}

// loadVersions returns the versions of each changed path after position since, and the last one
// of each file that agents created and deleted.
func (c unknownExportCheck) loadVersions(ctx context.Context, since uint64) (map[string][]pastVersion, map[string]client.Entry, error) {
	versions, created, deleted := map[string][]pastVersion{}, map[string]client.Entry{}, map[string]client.Entry{}
	for published, err := range c.merger.store.ListHistory(ctx, client.HistoryFilter{From: since + 1, To: c.snapshot.Position()}) {
		if err != nil {
			return nil, nil, err
		}
		for _, operation := range pathedit.ListEdits(published) {
			path, entry := operation.Path, pathedit.GetResult(published, operation)
			if entry.Version != 0 {
				entry.Mode = cmp.Or(entry.Mode, c.changes[path][0].Mode, client.ModeFile)
			}
			if _, isChanged := c.changes[path]; isChanged {
				versions[path] = append(versions[path], pastVersion{entry, published.Position})
			}
			if previous, isCreated := created[path]; isCreated && entry.Version == 0 {
				deleted[path] = previous
			} else if isCreated || operation.BaseVersion == 0 && operation.BaseSequence == 0 {
				created[path] = entry
				delete(deleted, path)
			}
		}
		c.merger.markProgress()
	}
	return versions, deleted, nil
}

// readSides returns the stored file at path, and the merged one.
func (c unknownExportCheck) readSides(reader gitrepo.ContentReader, path string) ([]filemerge.File, error) {
	files := []gitrepo.File{c.changes[path][0], c.changes[cmp.Or(c.newPaths[path], path)][1]}
	sides := make([]filemerge.File, len(files))
	for index, file := range files {
		if sides[index].Mode = file.Mode; file.Mode != 0 {
			if err := reader.ReadContents(files[index:index+1], func(_ int, content []byte) { sides[index].Content = content }); err != nil {
				return nil, err
			}
		}
	}
	return sides, nil
}

// checkVersions adds a conflict if the merge changes the file at path back to one of versions, even in a part of a hunk.
func (c unknownExportCheck) checkVersions(ctx context.Context, reader gitrepo.ContentReader, path string, versions []pastVersion) error {
	sides, err := c.readSides(reader, path)
	if err != nil {
		return err
	}
	versions = versions[:len(versions)-1] // the last one is stored
	var puts []client.Entry
	for _, version := range versions {
		if version.Version != 0 {
			puts = append(puts, version.Entry)
		} else if sides[0].Mode != 0 && c.changes[path][1].Mode == 0 {
			c.addRestoredVersion(path, version.position)
		}
	}
	addUnreadable := func(entry client.Entry, _ error) { c.addRestoredVersion(path, entry.Version) }
	for file, err := range c.merger.store.ReadDecodableEntries(ctx, slices.Values(puts), addUnreadable) {
		if err != nil {
			return err
		}
		past := filemerge.File{Mode: file.Mode, Content: file.Content}
		if slices.Max(filemerge.FindRepeatedEdits(sides[0], past, sides[1])) != filemerge.NotRepeated {
			c.addRestoredVersion(path, file.Version)
		}
		c.merger.markProgress()
	}
	return nil
}

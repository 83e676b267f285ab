package checkout

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// findMovesOfDeletedFiles returns a ConflictDeletedInStore for each unsaved file that was moved from a path that deletions remove.
// A save would otherwise undo that deletion. It must run before deletions are installed.
func (r *syncRun) findMovesOfDeletedFiles(ctx context.Context, deletions []*update) ([]update, error) {
	isSource := map[string]bool{}
	for _, deletion := range deletions {
		if deletion.isLocalAbsent && deletion.base.hasContent() {
			isSource[deletion.target.Path] = true
		}
	}
	if len(isSource) == 0 {
		return nil, nil
	}
	scan, err := r.newScanner(nil, nil)
	if err != nil {
		return nil, err
	} else if scan.scanCheckout(ctx) != nil {
		return nil, ctx.Err() // a file that is unreadable or changes during the scan must not stop the sync
	}
	hashesByTarget, err := r.hashMoveTargets(isSource, &scan.changes)
	if err != nil || len(hashesByTarget) == 0 {
		return nil, err
	}
	entries, err := r.store.NewSnapshot(r.target.Position).StatFiles(ctx, slices.Sorted(maps.Keys(hashesByTarget)))
	var conflicts []update
	for _, entry := range entries {
		if getEntryState(&entry).isAbsent() { // otherwise the store has made the same move
			conflicts = append(conflicts, update{target: entry, conflict: ConflictDeletedInStore, localHash: hashesByTarget[entry.Path]})
		}
	}
	return conflicts, err
}

// hashMoveTargets returns the hash of each added file that has the inode of a path in isSource,
// or content that only such paths had among the deletions.
func (r *syncRun) hashMoveTargets(isSource map[string]bool, changes *LocalChanges) (map[string]client.Hash, error) {
	var addedPaths []string
	for _, edit := range changes.Files {
		if edit.Kind != Added || edit.Conflict != "" || change.ValidatePath(edit.Path) != nil {
			continue
		} else if isOmitted, err := r.formerRules.isOmitted(edit.Path); err == nil && !isOmitted {
			addedPaths = append(addedPaths, edit.Path)
		}
	}
	if len(addedPaths) == 0 {
		return nil, nil
	}
	deletions, deletionsErr := r.listDeletedContents(changes)
	missing, missingErr := r.indexMissingFiles()
	if err := errors.Join(deletionsErr, missingErr); err != nil {
		return nil, err
	}
	isSourceHash := map[client.Hash]bool{}
	for _, deleted := range deletions {
		wereAllSources, isSeen := isSourceHash[deleted.SHA256]
		isSourceHash[deleted.SHA256] = isSource[deleted.Path] && (wereAllSources || !isSeen)
	}
	cursor, hashesByTarget := localfs.NewCursor(r.root), map[string]client.Hash{}
	defer cursor.Close()
	for _, path := range addedPaths {
		local, err := inspectPath(cursor, path, &record{})
		if err == nil && (isSourceHash[local.sha256] || isSource[missing.findRenameSource(cursor, path)]) {
			hashesByTarget[path] = local.sha256
		}
	}
	return hashesByTarget, nil
}

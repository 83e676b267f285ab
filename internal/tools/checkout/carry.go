package checkout

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/filemerge"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// carriedEdit is a local edit, merged with the stored file at the path to which the store has renamed its file.
type carriedEdit struct {
	sourcePath string
	// source is the local file at sourcePath.
	source   localFile
	merged   filemerge.File
	conflict ConflictKind
}

// carryEdits moves the edits of sources, whose targets are absent, to the entries in renames. It records each new path
// before it deletes the old one, so a kill leaves the edit at both at worst, and the next sync then deletes the old one.
func (r *syncRun) carryEdits(ctx context.Context, sources []*update, renames map[string]client.Entry) error {
	var creations, deletions []update
	cursor := localfs.NewCursor(r.root)
	defer cursor.Close()
	for _, source := range sources {
		if target, isRenamed := renames[source.target.Path]; isRenamed {
			carried, err := r.mergeCarriedEdit(ctx, cursor, source, target)
			if err != nil {
				return fmt.Errorf("update %q: %w", source.target.Path, err)
			} else if carried != nil {
				creations = append(creations, update{target: target, carried: carried})
			}
		}
	}
	slices.SortFunc(creations, compareUpdates)
	if err := r.applyBatch(ctx, creations); err != nil {
		return err
	}
	var carriedRenames []Rename
	for _, created := range creations {
		carried := created.carried
		local, err := inspectPath(cursor, created.target.Path, &record{})
		if err == nil && created.blockReason == "" && local.fileState == (fileState{carried.merged.Mode, sha256.Sum256(carried.merged.Content)}) {
			deletions = append(deletions, update{target: client.Entry{Path: carried.sourcePath}, carried: carried})
			carriedRenames = append(carriedRenames, Rename{carried.sourcePath, created.target.Path})
		}
	}
	if len(deletions) == 0 {
		return nil
	}
	err := r.updateState(func(state *transaction) (err error) {
		for _, rename := range carriedRenames {
			err = errors.Join(err, state.addUnreportedRename(rename))
		}
		return err
	})
	if err != nil {
		return err
	}
	slices.SortFunc(deletions, compareUpdates)
	return r.applyBatch(ctx, deletions)
}

// mergeCarriedEdit returns nil if the edit stays at its path, where it is a conflict.
func (r *syncRun) mergeCarriedEdit(ctx context.Context, cursor *localfs.Cursor, source *update, target client.Entry) (*carriedEdit, error) {
	var isFree bool
	err := r.viewState(func(state *transaction) error {
		base, err := state.getRecord(target.Path)
		// A record that has the version of target is from an interrupted sync.
		isFree = (base.isAbsent() && !r.hasPath(target.Path) || base.version == target.Version) &&
			!state.getConflict(source.target.Path).needsResolvedFlag()
		return err
	})
	if err != nil || !isFree {
		return nil, err
	}
	local, err := inspectPath(cursor, source.target.Path, &record{})
	if err != nil {
		return nil, ignoreUnreadable(err)
	}
	merging := &update{target: target, base: source.base}
	contents, err := r.fetchContents(ctx, []*update{merging})
	if err != nil || merging.blockReason != "" {
		return nil, err
	}
	merged, err := r.mergeVersions(ctx, merging, source.target.Path, &local, contents[0])
	if err != nil || merging.conflict == ConflictUnmergeable {
		return nil, err
	}
	return &carriedEdit{source.target.Path, local, merged, merging.conflict}, nil
}

// stageCarriedEdit plans u, whose path is free. The new file gets the permissions of the old one.
func (r *syncRun) stageCarriedEdit(u *update) error {
	u.action, u.conflict = actionMerge, u.carried.conflict
	if err := r.stageFile(u, &localFile{info: u.carried.source.info}, u.carried.merged.Mode, u.carried.merged.Content); err != nil {
		return err
	}
	localfs.CopyACL(r.root, u.carried.sourcePath, u.replacement.stagedPath)
	return nil
}

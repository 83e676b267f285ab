package checkout

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/tools/localfs"
)

// recoverInterruptedSync makes the records describe the directory, and marks those that have left Head as unaligned.
// The next move can then have any target: the interrupted one may be unreachable, for example on a full disk.
func (r *syncRun) recoverInterruptedSync(ctx context.Context) error {
	// A lazy checkout compares every record with the target, so it needs no marks.
	if err := r.recoverStagedFiles(); err != nil || r.lazy != nil {
		return err
	}
	if r.metadata.LacksIntents {
		if err := r.recoverWithoutIntents(ctx); err != nil {
			return err
		}
	}
	if err := r.processDifferences(ctx, r.metadata.SyncTarget.Position, r.markMovedRecords); !errors.Is(err, client.ErrPositionExpired) {
		return err
	}
	return r.updateState(func(state *transaction) error { state.ComparesRecords = true; return nil })
}

func (r *syncRun) markMovedRecords(_ context.Context, updates []update) error {
	return r.updateState(func(state *transaction) error {
		for index := range updates {
			target := &updates[index].target
			base, err := state.getRecord(target.Path)
			if err == nil && base.version == target.Version {
				err = state.markUnaligned(target.Path)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// recoverStagedFiles records the intents that an interrupted sync carried out, and forgets the others.
func (r *syncRun) recoverStagedFiles() error {
	intents, err := r.loadBucket(stagedBucket)
	if err != nil || len(intents) == 0 {
		return err
	}
	logContent, err := r.root.ReadFile(installLog)
	if err != nil && !localfs.IsAbsent(err) {
		return err
	}
	isLogged := map[string]bool{}
	for stagedPath := range strings.FieldsSeq(string(logContent)) {
		isLogged[stagedPath] = true
	}
	cursor := localfs.NewCursor(r.root)
	defer cursor.Close()
	records, conflicts := map[string]record{}, map[string]ConflictKind{}
	for _, path := range slices.Sorted(maps.Keys(intents)) {
		var committed intent
		if err := codec.Decode([]byte(intents[path]), &committed); err != nil {
			return err
		}
		result, err := r.recoverIntent(cursor, path, &committed, isLogged)
		if err != nil {
			return fmt.Errorf("recover %q: %w", path, err)
		} else if result != nil {
			records[path], conflicts[path] = result.record, ConflictKind(result.conflict)
		}
	}
	return r.commitRecoveredRecords(records, conflicts)
}

// recoverIntent returns the resulting record and conflict of path, or nil if its base stays.
func (r *syncRun) recoverIntent(cursor *localfs.Cursor, path string, committed *intent, logLines map[string]bool) (*intent, error) {
	line := formatLogLine(committed.stagedPath)
	isLogged := logLines[line] || isInLoggedDirectory(logLines, committed.stagedPath)
	wasStaged := logLines[line+stagedLineSuffix] && !logLines[line+discardedLineSuffix]
	if err := r.recoverExchange(path, committed.stagedPath); err != nil {
		return nil, err
	}
	if committed.isExchange() {
		if blockReason, err := r.finishReplacement(cursor, path, &committed.replacement); err == nil && blockReason == "" {
			return committed, nil
		} else if blockReason != reasonStagedFileMissing {
			return nil, err
		}
	}
	// Without an exclusive rename, an installed file has both names for a moment.
	isStaged := committed.staged.hasContent() && r.hasPath(committed.stagedPath)
	if isLogged && !isStaged || isStaged && r.isSameFile(committed.stagedPath, path) {
		return committed, nil
	}
	if isStaged && !isLogged {
		if wasStaged {
			r.logInstallation(committed.stagedPath + discardedLineSuffix)
		}
		// The commit may need the file's space.
		if err := r.root.Remove(committed.stagedPath); err != nil {
			return nil, err
		}
	}
	local, err := inspectPath(cursor, path, &committed.record)
	switch {
	case err != nil:
		return nil, err
	case local.isDirectory() && committed.staged.isAbsent() && committed.replaced.mode == client.ModeSubmodule:
		return nil, nil
	case local.fileState == committed.staged:
		return committed, nil
	case local.info == nil && wasStaged && !isStaged:
		// Nothing shows whether the user deleted it from the tree or from the staging directory.
		return &intent{record: committed.record, conflict: string(ConflictDeletedLocally)}, nil
	case local.info == nil && !committed.isExchange():
		return &intent{}, nil // any old file is removed, and the new one is not created
	case !committed.isExchange() || local.isAbsent() || local.fileState == committed.replaced:
		return nil, nil
	}
	// Nothing shows whether the old or the new file was edited, so a merge or a save could undo either side.
	return &intent{record: committed.record, conflict: string(ConflictUnmergeable)}, nil
}

// commitRecoveredRecords sets the bases of the paths in records, and forgets all intents.
func (r *syncRun) commitRecoveredRecords(records map[string]record, conflicts map[string]ConflictKind) error {
	paths, newModes := slices.Sorted(maps.Keys(records)), map[string]client.Mode{}
	for path, recovered := range records {
		newModes[path] = recovered.mode
	}
	if err := errors.Join(r.pruneDirectories(paths, newModes), localfs.FlushPaths(r.root, paths)); err != nil {
		return err
	}
	err := r.updateState(func(state *transaction) (err error) {
		for _, path := range paths {
			former, recordErr := state.getRecord(path)
			err = errors.Join(err, recordErr, state.setRecord(path, former.fileState, new(records[path])), state.markUnaligned(path))
			if former.version < records[path].version && conflicts[path] == "" {
				err = errors.Join(err, state.putReplacedBase(path, &replacedBase{fileState: former.fileState, version: former.version}))
			}
			if conflicts[path] != "" {
				err = errors.Join(err, state.addUnreportedConflict(path, conflicts[path], records[path].version))
			}
		}
		return errors.Join(err, state.clearBucket(stagedBucket))
	})
	if err != nil {
		return err
	}
	return r.resetStagingDirectory()
}

package gitbridge

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/tools/revert"
	"github.com/civet-labs/cutlog/internal/tools/saveretry"
)

// rollbackMessagePrefix precedes an import's message in the changes that undo it.
const rollbackMessagePrefix = "Roll back: "

// rollBackChanges undoes an import that lost a conflict, because it cannot finish before the agent's work is exported,
// and a partial import blocks exports. It returns conflictErr with the outcome and a remedy.
func (r *importRun) rollBackChanges(ctx context.Context, conflictErr error) error {
	if err := r.restoreInitialFiles(ctx); err != nil {
		return r.appendRemedy(ctx, fmt.Errorf("%w; it was not rolled back: %w", conflictErr, err), " "+skipImportFlag)
	}
	var exportFlags string
	if len(slices.DeleteFunc(r.lineage.listUnfinished(), r.hasSameSource)) > 0 {
		exportFlags = " " + skipImportFlag
	}
	return r.appendRemedy(ctx, fmt.Errorf("%w; it was rolled back", conflictErr), exportFlags)
}

// loadInitialEntries maps each path that the unfinished imports of the source changed to its entry before them.
// It fails if other work may rely on their versions.
func (r *importRun) loadInitialEntries(ctx context.Context) (map[string]client.Entry, error) {
	expectedAttemptCount := len(r.lineage.attempts) + 1
	// The other jobs were canceled, so their last changes may be unpublished.
	r.closeAgents(ctx)
	if err := r.openAgents(ctx); err != nil {
		return nil, err
	}
	if err := r.loadStoreState(ctx); err != nil {
		return nil, err
	}
	if len(r.lineage.attempts) != expectedAttemptCount {
		return nil, errors.New("another import has begun, and may have skipped the files that this one saved")
	}
	attempts := slices.DeleteFunc(r.lineage.listUnfinished(), func(attempt importAttempt) bool { return !r.hasSameSource(attempt) })
	tree, err := loadExportedTree(ctx, r.store, lineage{attempts: attempts}, r.existing.Position())
	if err != nil {
		return nil, err
	}
	if len(tree.edited) > 0 {
		return nil, fmt.Errorf("agents have edited %d of the files that it saved", len(tree.edited))
	}
	return tree.restored, nil
}

func (r *importRun) restoreInitialFiles(ctx context.Context) error {
	initialEntries, err := r.loadInitialEntries(ctx)
	if err != nil {
		return err
	}
	restoreBatch := func(ctx context.Context, agent *client.Agent, _ contentReader, batch fileBatch) error {
		return r.restoreBatch(ctx, agent, batch, initialEntries)
	}
	// Deletions come first, because they may free a path for a file or a directory.
	for _, isDeletion := range []bool{true, false} {
		files := func(yield func(sourceFile, error) bool) {
			for _, path := range slices.Sorted(maps.Keys(initialEntries)) {
				if initial := initialEntries[path]; (initial.Version == 0) == isDeletion && !yield(sourceFile{path: path, size: initial.Size}, nil) {
					return
				}
			}
		}
		if err := r.runJobs(ctx, files, restoreBatch); err != nil {
			return err
		}
	}
	return nil
}

func (r *importRun) restoreBatch(ctx context.Context, agent *client.Agent, batch fileBatch, initialEntries map[string]client.Entry) error {
	stored, err := statFiles(ctx, r.existing, batch.files)
	if err != nil {
		return err
	}
	restorations := make([]revert.Restoration, len(stored))
	for index, current := range stored {
		restorations[index] = revert.Restoration{Current: current, Previous: initialEntries[current.Path]}
	}
	operations, err := revert.BuildOperations(ctx, r.store, restorations)
	if err != nil {
		return err
	}
	receipt, err := saveretry.SaveChange(ctx, agent, client.Change{Message: rollbackMessagePrefix + r.formatMessage(), Files: operations})
	if err == nil && receipt.Status != client.StatusApplied {
		err = fmt.Errorf("the change at position %d has status %s", receipt.Position, receipt.Status)
	}
	return err
}

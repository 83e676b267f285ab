package gitbridge

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/tools/revert"
	"github.com/civet-labs/cutlog/internal/tools/saveretry"
)

// rollbackMessagePrefix precedes an import's message in the change that undoes it.
const rollbackMessagePrefix = "Roll back: "

var errRollbackTooLarge = errors.New("its files exceed the limits of one change")

// rollBackChanges undoes a run that lost a conflict, because it cannot finish before the agent's work is exported,
// and a partial import blocks exports. It returns conflictErr with the outcome and a remedy.
func (r *importRun) rollBackChanges(ctx context.Context, conflictErr error) error {
	attempt, err := r.restoreInitialFiles(ctx)
	if err != nil {
		return r.appendRemedy(ctx, fmt.Errorf("%w; it was not rolled back: %w", conflictErr, err), " "+skipImportFlag, nil)
	}
	recordErr := r.sequencers.PutImportTag(ctx, attempt.FormatRollbackTagName(), 0)
	return r.appendRemedy(ctx, errors.Join(fmt.Errorf("%w; it was rolled back", conflictErr), recordErr), "", nil)
}

// restoreInitialFiles saves one change, which applies only if every path still has the version that this run gave it.
// It returns this run's attempt.
func (r *importRun) restoreInitialFiles(ctx context.Context) (attempt importAttempt, _ error) {
	if r.saveErr != nil {
		return attempt, r.saveErr
	}
	// Restored versions count as an import's, so an agent's would lose their protection.
	if r.options.Force || r.plan != nil && r.plan.replacesWork.Load() {
		return attempt, errors.New("it was allowed to replace work that no imported commit holds")
	}
	restorations, err := r.listRestorations(ctx)
	if err != nil {
		return attempt, err
	}
	if !revert.FitsInOneChange(restorations) {
		return attempt, errRollbackTooLarge
	}
	operations, err := revert.BuildOperations(ctx, r.store, restorations)
	if err != nil {
		return attempt, err
	}
	if attempt, err = r.findSoleAttempt(ctx); err != nil || len(operations) == 0 {
		return attempt, err
	}
	rollback := client.Change{Message: rollbackMessagePrefix + r.formatMessage(), Files: operations}
	receipt, err := saveretry.SaveChange(ctx, r.agents[0], rollback)
	if err == nil && receipt.Status != client.StatusApplied {
		err = fmt.Errorf("the change at position %d has status %s", receipt.Position, receipt.Status)
	}
	return attempt, err
}

// findSoleAttempt returns this run's attempt, or an error if another import overlaps it.
func (r *importRun) findSoleAttempt(ctx context.Context) (importAttempt, error) {
	tags, err := r.store.ListTags(ctx)
	if err != nil {
		return importAttempt{}, err
	}
	current := parseLineage(tags, unboundedPosition)
	active := current.listActive()
	if len(r.lineage.listActive()) > 0 || len(current.attempts) != len(r.lineage.attempts)+1 || len(active) != 1 {
		return importAttempt{}, errors.New("another import is unfinished or overlaps it, and may have skipped the files that this one saved")
	}
	return active[0], nil
}

// listRestorations covers the paths that this run changed. It fails if another change names one of them,
// even in an assertion or without success, because that agent's work may rely on the imported version.
func (r *importRun) listRestorations(ctx context.Context) (restorations []revert.Restoration, _ error) {
	head, err := r.store.GetHead(ctx)
	if err != nil {
		return nil, err
	}
	versions := map[string]uint64{}
	for published, err := range r.store.ListHistory(ctx, client.HistoryFilter{From: r.existing.Position() + 1, To: head.Position}) {
		if err != nil {
			return nil, err
		}
		isOwn := r.savedPositions[published.Position]
		for _, operation := range published.Operations {
			switch _, isImported := versions[operation.Path]; {
			case isImported && !isOwn:
				return nil, fmt.Errorf("agent %s used the imported path %q at position %d", published.Agent, operation.Path, published.Position)
			case isOwn && operation.Kind == client.KindPut:
				versions[operation.Path] = published.Position
			case isOwn:
				versions[operation.Path] = 0
			}
		}
		if len(versions) > change.MaxOperations {
			return nil, errRollbackTooLarge
		}
	}
	initialEntries, err := statFiles(ctx, r.existing, listSortedFiles(versions))
	for _, initial := range initialEntries {
		current := client.Entry{Path: initial.Path, Version: versions[initial.Path]}
		restorations = append(restorations, revert.Restoration{Current: current, Previous: initial})
	}
	return restorations, err
}

// findRollbackGuard returns the first version of an import that may still be running, or zero. This run saves that version
// again, so that either it or that import's rollback loses a conflict. Only the oldest active import can roll back.
func (r *importRun) findRollbackGuard(ctx context.Context) (client.Entry, error) {
	unfinished := r.lineage.listActive()
	// If nothing is left to write, that import has no conflict to lose.
	isComplete := r.plan != nil && len(r.plan.writtenPaths)+len(r.plan.deletions) == 0
	if isComplete || len(unfinished) == 0 || unfinished[0].Writer == "" || unfinished[0].Position >= r.existing.Position() {
		return client.Entry{}, nil
	}
	fencedAgents := listAgentNames(r.options.Agent, r.options.JobCount)
	for published, err := range r.store.ListHistory(ctx, client.HistoryFilter{From: unfinished[0].Position + 1, To: r.existing.Position()}) {
		if err != nil {
			return client.Entry{}, err
		}
		if published.Status != client.StatusApplied || !unfinished[0].isWriterOf(published) {
			continue
		}
		if slices.Contains(fencedAgents, published.Agent) {
			break
		}
		for _, operation := range published.Operations {
			if operation.Kind == client.KindPut {
				return client.Entry{Path: operation.Path, Version: published.Position}, nil
			}
		}
	}
	return client.Entry{}, nil
}

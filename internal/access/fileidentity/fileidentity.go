// Package fileidentity finds out whether two versions at one path are versions of one file, and so may be merged.
package fileidentity

import (
	"context"
	"errors"
	"iter"
	"slices"

	"github.com/civet-labs/cutlog/internal/access/reader"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
)

// History is the part of a reader or a client that IsReplaced uses.
type History interface {
	ListHistory(ctx context.Context, filter reader.HistoryFilter) iter.Seq2[*change.Published, error]
	ListChangeDifferences(ctx context.Context, published *change.Published) iter.Seq2[change.Difference, error]
}

// IsReplaced reports whether the path of earlier has another file at laterVersion: one that was created after a deletion, with other
// content than was deleted, or one that a change moved there. The error is PositionExpired if a change between them was collected.
func IsReplaced(ctx context.Context, history History, earlier change.Entry, laterVersion uint64) (bool, error) {
	if earlier.Version >= laterVersion {
		return false, nil
	}
	isReplaced, err := searchChanges(ctx, history, earlier, earlier.Version, laterVersion)
	oldest := apierror.GetOldestPosition(err)
	if !errors.Is(err, apierror.PositionExpired) || oldest >= laterVersion {
		return isReplaced, err
	}
	// The collected changes do not matter if the first retained one still found earlier.
	for published, listErr := range listEdits(ctx, history, earlier.Path, oldest, laterVersion) {
		if listErr != nil {
			return false, listErr
		}
		isRetained, listErr := hasDifference(ctx, history, published, func(difference change.Difference) bool {
			return difference.Path == earlier.Path && difference.Old != nil && difference.Old.Version == earlier.Version
		})
		if listErr != nil {
			return false, listErr
		} else if isRetained {
			return searchChanges(ctx, history, earlier, oldest, laterVersion)
		}
		break
	}
	return false, err
}

// searchChanges is IsReplaced for a file that the tree at position has.
func searchChanges(ctx context.Context, history History, file change.Entry, position, laterVersion uint64) (bool, error) {
	isAbsent := false
	for published, err := range listEdits(ctx, history, file.Path, position, laterVersion) {
		if err != nil {
			return false, err
		}
		write := published.Operations[findWrite(published, file.Path)]
		if write.Kind == change.Delete {
			isAbsent = true
			continue
		} else if write.SHA256 == file.SHA256 {
			isAbsent = false
			continue
		}
		// An intruding file may give way to the original one again, so file keeps its hash while it is absent.
		if !isAbsent {
			if isAbsent, err = isMovedTo(ctx, history, published, write, file.SHA256); err != nil {
				return false, err
			}
		}
		if !isAbsent {
			file.SHA256 = write.SHA256
		}
	}
	return isAbsent, nil
}

// isMovedTo reports whether put, an operation of published that replaces the content with previousHash, is the target of a rename.
// Its source is deleted, or is overwritten while the replaced content moves there or to a new path.
func isMovedTo(
	ctx context.Context, history History, published *change.Published, put change.Operation, previousHash change.Hash,
) (bool, error) {
	if put.Size == 0 || !slices.ContainsFunc(published.Operations, func(operation change.Operation) bool {
		return operation.Kind == change.Delete || operation.Kind == change.Put && operation.SHA256 == previousHash
	}) {
		return false, nil
	}
	hasOverwrittenSource, isPreviousMoved := false, false
	return hasDifference(ctx, history, published, func(difference change.Difference) bool {
		isSource := difference.Old != nil && difference.Old.SHA256 == put.SHA256
		if difference.New == nil {
			return isSource
		}
		hasOverwrittenSource = hasOverwrittenSource || isSource && difference.New.SHA256 != put.SHA256
		isPreviousMoved = isPreviousMoved || difference.New.SHA256 == previousHash && (isSource || difference.Old == nil)
		return hasOverwrittenSource && isPreviousMoved
	})
}

func hasDifference(ctx context.Context, history History, published *change.Published, isMatch func(change.Difference) bool) (bool, error) {
	for difference, err := range history.ListChangeDifferences(ctx, published) {
		if err != nil || isMatch(difference) {
			return err == nil, err
		}
	}
	return false, nil
}

// listEdits yields the applied changes that wrote or deleted path after position, through lastPosition.
func listEdits(ctx context.Context, history History, path string, position, lastPosition uint64) iter.Seq2[*change.Published, error] {
	return func(yield func(*change.Published, error) bool) {
		for published, err := range history.ListHistory(ctx, reader.HistoryFilter{Path: path, From: position + 1, To: lastPosition}) {
			if (err != nil || published.Status == change.StatusApplied && findWrite(published, path) >= 0) && !yield(published, err) {
				return
			}
		}
	}
}

func findWrite(published *change.Published, path string) int {
	return slices.IndexFunc(published.Operations, func(operation change.Operation) bool {
		return operation.Path == path && operation.Kind != change.Assert
	})
}

package rebase

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/gitattributes"
)

const maxParallelLookups = 32

// action says where the content of a rebased operation comes from.
type action uint8

const (
	// An operation with actionKeep has a current base, and stays as it is.
	actionKeep action = iota
	actionTakeOurs
	actionTakeTheirs
	actionMerge
)

// step is the plan for one operation, made from entries alone.
type step struct {
	index  int
	action action
	// conflictCause, if set, replaces action.
	conflictCause string
	// ours has the mode that the put would have given base. theirs is the current version.
	base, ours, theirs change.Entry
	driver             gitattributes.MergeDriver
}

// planSteps compares every base with the current version. The receipt is not enough, because more files may have changed since.
func (r *run) planSteps(ctx context.Context) error {
	paths := make([]string, len(r.files))
	for index := range r.files {
		paths[index] = r.files[index].Path
	}
	position, current, err := r.store.StatFilesAt(ctx, r.At, paths)
	if err != nil {
		return err
	}
	if r.position = position; position < r.receipt.Position {
		return apierror.New(apierror.InvalidArgument, "at is position %d, but the change lost at position %d", position, r.receipt.Position)
	}
	positionsBySequence, err := r.resolveBaseSequences(ctx)
	if err != nil {
		return err
	}
	for index, file := range r.files {
		next := step{index: index, base: change.Entry{Version: file.BaseVersion}, theirs: current[index]}
		if file.BaseSequence != 0 {
			next.base.Version = positionsBySequence[file.BaseSequence]
		}
		switch {
		case file.BaseSequence != 0 && next.base.Version == 0, next.base.Version >= r.receipt.Position:
			next.conflictCause = causeUnknownBase
		case next.base.Version == next.theirs.Version:
			if r.OmitsUnchanged {
				continue
			}
		case file.Kind != change.Put:
			next.conflictCause = mismatchCauses[file.Kind]
		case next.theirs.Version == 0:
			next.conflictCause = causeDeleted
		default:
			next.action = actionMerge
		}
		r.steps = append(r.steps, next)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelLookups)
	for index := range r.steps {
		if next := &r.steps[index]; next.action == actionMerge {
			group.Go(func() error { return r.planPut(ctx, next) })
		}
	}
	return group.Wait()
}

// resolveBaseSequences returns the position of each base_sequence, or 0 if it was collected.
func (r *run) resolveBaseSequences(ctx context.Context) (map[uint64]uint64, error) {
	positions := map[uint64]uint64{0: 0}
	for _, file := range r.files {
		if _, isKnown := positions[file.BaseSequence]; isKnown {
			continue
		}
		positions[file.BaseSequence] = 0
		if earlier, err := r.store.FindChange(ctx, r.receipt.Agent, file.BaseSequence); err != nil && !isMissing(err) {
			return nil, err
		} else if err == nil {
			positions[file.BaseSequence] = earlier.Position
		}
	}
	return positions, nil
}

func isMissing(err error) bool {
	return errors.Is(err, apierror.NotFound) || errors.Is(err, apierror.PositionExpired) || errors.Is(err, apierror.SequenceExpired)
}

// planPut plans a put whose file exists in another version than its base.
func (r *run) planPut(ctx context.Context, s *step) error {
	file := &r.files[s.index]
	if version := s.base.Version; version != 0 {
		base, err := r.store.StatVersion(ctx, file.Path, version)
		if err != nil && !isMissing(err) {
			return err
		}
		// A put on top of one that lost contains that edit too, which a merge from there would drop.
		if s.base = base; base.Version != version {
			s.conflictCause = causeUnknownBase
			return nil
		}
	}
	ours, isStored := r.storedPuts[s.index]
	if !isStored {
		ours = change.Entry{Size: uint64(len(file.Content)), SHA256: sha256.Sum256(file.Content)}
	}
	ours.Mode = cmp.Or(file.Mode, s.base.Mode, change.ModeFile)
	switch s.ours = ours; { // these cases need no content, and hold for every type of file
	case isEqual(s.theirs, s.base), isEqual(s.theirs, ours):
		s.action = actionTakeOurs
	case isEqual(ours, s.base):
		s.action = actionTakeTheirs
	}
	return nil
}

func isEqual(left, right change.Entry) bool {
	return left.Mode == right.Mode && left.SHA256 == right.SHA256
}

func (s *step) needsMerge() bool { return s.action == actionMerge && s.conflictCause == "" }

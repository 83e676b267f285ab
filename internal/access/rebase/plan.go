package rebase

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/civet-labs/cutlog/internal/access/fileidentity"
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
	baseVersions, err := r.resolveBases(ctx)
	if err != nil {
		return err
	}
	for index, file := range r.files {
		next := step{index: index, base: change.Entry{Version: baseVersions[index]}, theirs: current[index]}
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

// resolveBases returns the base version of each file. That of a base_sequence is 0 if it is unknown.
func (r *run) resolveBases(ctx context.Context) ([]uint64, error) {
	versions, positionsBySequence := make([]uint64, len(r.files)), map[uint64]uint64{0: 0}
	var collectedIndexes []int
	for index, file := range r.files {
		if _, isKnown := positionsBySequence[file.BaseSequence]; !isKnown {
			positionsBySequence[file.BaseSequence] = 0
			if earlier, err := r.store.FindChange(ctx, r.receipt.Agent, file.BaseSequence); err != nil && !isMissing(err) {
				return nil, err
			} else if err == nil {
				positionsBySequence[file.BaseSequence] = earlier.Position
			}
		}
		if versions[index] = cmp.Or(positionsBySequence[file.BaseSequence], file.BaseVersion); versions[index] == 0 && file.BaseSequence != 0 {
			collectedIndexes = append(collectedIndexes, index)
		}
	}
	if len(collectedIndexes) == 0 {
		return versions, nil
	}
	return versions, r.resolveCollectedBases(ctx, collectedIndexes, versions)
}

// resolveCollectedBases sets versions at those of indexes whose file in the oldest retained tree was written by its base_sequence.
// An entry names no agent, but a segment has the records of only one, so the entry must be in the segment of the lost change.
func (r *run) resolveCollectedBases(ctx context.Context, indexes []int, versions []uint64) error {
	lost, err := r.store.FindChange(ctx, r.receipt.Agent, r.receipt.Sequence)
	if isMissing(err) {
		return nil
	} else if err != nil {
		return err
	}
	retention, err := r.store.GetRetention(ctx)
	if err != nil {
		return err
	}
	var paths []string
	for _, index := range indexes {
		paths = append(paths, r.files[index].Path)
	}
	entries, err := r.store.StatFiles(ctx, retention.Oldest, paths)
	for pathIndex, entry := range entries {
		index, locator := indexes[pathIndex], entry.Locator
		if locator.Shard == lost.Shard && locator.Segment == lost.Segment && locator.Sequence == r.files[index].BaseSequence {
			versions[index] = entry.Version
		}
	}
	return err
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
	case s.base.Version != 0 && ours.SHA256 != s.base.SHA256:
		return r.checkIdentity(ctx, s)
	}
	return nil
}

// checkIdentity sets s.conflictCause unless the current version derives from the base.
func (r *run) checkIdentity(ctx context.Context, s *step) error {
	isReplaced, err := fileidentity.IsReplaced(ctx, r.store, s.base, s.theirs.Version)
	if errors.Is(err, apierror.PositionExpired) {
		s.conflictCause, err = causeCollected, nil
	} else if isReplaced {
		s.conflictCause = causeReplaced
	}
	return err
}

func isEqual(left, right change.Entry) bool {
	return left.Mode == right.Mode && left.SHA256 == right.SHA256
}

func (s *step) needsMerge() bool { return s.action == actionMerge && s.conflictCause == "" }

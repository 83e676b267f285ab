package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
)

const listAdvice = "`cutlog backup --list --archive URL` prints the restore points"

var errNoCheckpoint = errors.New("it holds no checkpoint; check its URL")

// Selection names a restore point. The zero value is the last checkpoint.
type Selection struct {
	Position *uint64
	// CheckpointNumber, unless 0, distinguishes the restore points that share a position.
	CheckpointNumber uint64
}

// ReadRestorePoints returns the newest intact marker, and fails if there is none. It logs each later one.
// Only a listing or a restore may use it: a writer or a pin needs ReadNewestMarker.
func (s Store) ReadRestorePoints(ctx context.Context, logger *slog.Logger) (checkpoint.Marker, error) {
	marker, newestErr := s.ReadNewestMarker(ctx)
	if newestErr == nil && marker.Number == 0 {
		return marker, errNoCheckpoint
	} else if !IsLoss(newestErr) {
		return marker, newestErr
	}
	sizes, err := s.listSizes(ctx, markerDirectory)
	if err != nil {
		return marker, err
	}
	for _, key := range slices.Backward(slices.Sorted(maps.Keys(sizes))) {
		if number, _ := parseKeyNumber(key); key != formatNumberedKey(markerDirectory, number) {
			continue
		}
		if err := s.readRecord(ctx, key, &marker); !IsLoss(err) {
			return marker, err
		} else if !errors.Is(err, fs.ErrNotExist) {
			logger.Warn("a marker is corrupt, so its checkpoint is omitted, with the saves that only it has", "key", key)
		}
	}
	return marker, newestErr
}

// listCandidates returns at least one checkpoint of Source, in the order in which the restore tries them.
func (r *Restore) listCandidates(ctx context.Context) ([]checkpoint.Checkpoint, error) {
	marker, err := r.Source.ReadRestorePoints(ctx, r.Logger)
	if err != nil || r.Selection == (Selection{}) {
		return []checkpoint.Checkpoint{marker.Checkpoint}, err
	}
	var candidates []checkpoint.Checkpoint
	for _, point := range marker.ListByPreference() {
		if (r.Position == nil || point.Head.Position == *r.Position) && (r.CheckpointNumber == 0 || point.Number == r.CheckpointNumber) {
			candidates = append(candidates, point.Checkpoint)
		}
	}
	if len(candidates) > 0 {
		return candidates, nil
	} else if r.CheckpointNumber != 0 {
		return nil, fmt.Errorf("it has no restore point with the checkpoint number %d; with --json, %s", r.CheckpointNumber, listAdvice)
	}
	return nil, fmt.Errorf("it has no restore point at position %d; %s", *r.Position, listAdvice)
}

// advanceCandidates follows copyErr, the loss of an object of the first candidate.
// A running source deletes the replaced objects after the grace period, so a restore of its last checkpoint continues with the newest.
func (r *Restore) advanceCandidates(ctx context.Context, copyErr error) (err error) {
	failed := r.candidates[0]
	if len(r.candidates) > 1 {
		r.candidates = r.candidates[1:]
		r.Logger.Warn("a restore point is incomplete, so another at its position is restored, whose tags and retention may differ",
			"incomplete_checkpoint", failed.Number, "next_checkpoint", r.candidates[0].Number, "error", copyErr)
		clear(r.copier.isCopied) // an earlier checkpoint may name further objects of a pack
		return nil
	}
	if r.Selection == (Selection{}) {
		if newest, err := r.listCandidates(ctx); err != nil {
			return err
		} else if newest[0].Number > failed.Number {
			r.candidates = newest
			return nil
		}
	}
	return fmt.Errorf("the checkpoint at position %d of the archive to restore is incomplete: %w; "+
		"put that object back, or choose another --restore-position: %s", failed.Head.Position, copyErr, listAdvice)
}

// checkChoice fails unless this host would have selected chosen too, which an earlier bootstrap may have recorded.
func (r *Restore) checkChoice(ctx context.Context, chosen checkpoint.Checkpoint) error {
	if r.Selection == (Selection{}) {
		return nil
	}
	mismatchErr := fmt.Errorf("an earlier bootstrap has copied position %d into the new archive; "+
		"use --restore-checkpoint %d, or a new archive", chosen.Head.Position, chosen.Number)
	index := slices.Index(r.candidates, chosen)
	if index < 0 {
		return mismatchErr
	}
	for _, preferred := range r.candidates[:index] {
		err := r.Source.VisitFiles(ctx, func(entry checkpoint.Entry) error { return r.Source.CopyFile(ctx, entry.File, io.Discard) }, preferred)
		if err == nil {
			return mismatchErr
		} else if !IsLoss(err) {
			return err
		}
	}
	return nil
}

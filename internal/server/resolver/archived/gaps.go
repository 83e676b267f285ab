package archived

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/archive"
)

// A gap is an entry of history without pages. It stands for lost positions that an operator has given up.

// GapError means that the archive lacks the history from the first requested position on.
type GapError struct {
	// Through is the last position that is known to be affected.
	Through uint64
	// cause is ContentLost if the catalog has a gap there.
	cause error
}

// Error implements error.
func (e *GapError) Error() string { return e.cause.Error() }

// Unwrap returns the cause.
func (e *GapError) Unwrap() error { return e.cause }

func isGap(entry *checkpoint.Entry) bool {
	return entry.Kind == checkpoint.History && entry.RecordCount == 0
}

func newGapError(gap *checkpoint.Entry) error {
	return &GapError{gap.Through, apierror.New(apierror.ContentLost,
		"the history of positions %d to %d is lost, and an operator has accepted that", gap.First, gap.Through)}
}

// wrapLoss returns a GapError if err shows that an object is missing or corrupt, and else err.
func wrapLoss(err error, through uint64) error {
	if archive.IsLoss(err) || errors.Is(err, codec.ErrMalformed) {
		return &GapError{through, err}
	}
	return err
}

// findGapEnd returns the last position that j may omit after err from its source, or 0.
func (j *historyJob) findGapEnd(err error) uint64 {
	if gap, found := errors.AsType[*GapError](err); found && (j.isLossAccepted || errors.Is(err, apierror.ContentLost)) {
		return gap.Through
	}
	return 0
}

// appendGap extends the last of entries if that is a gap.
func (j *historyJob) appendGap(ctx context.Context, entries []checkpoint.Entry, after, through uint64) ([]checkpoint.Entry, error) {
	if last := len(entries) - 1; last >= 0 && isGap(&entries[last]) {
		entries[last].Through = through
		return entries, nil
	}
	file, err := j.Store.WriteFile(ctx, j.Attempt, func(output io.Writer) error {
		_, err := output.Write(encodeIndex(nil))
		return err
	})
	return append(entries, checkpoint.Entry{Kind: checkpoint.History, First: after + 1, Through: through, File: file}), err
}

// replaceLostFiles uploads what is still readable of j.LostHistory, and the new positions.
func (j *historyJob) replaceLostFiles(ctx context.Context, result *protocol.ArchiveResult) error {
	result.IsCollected, j.isLossAccepted = false, true
	defer func() { j.isLossAccepted = false }()
	for file, err := range j.previous.listFiles(ctx, 1, j.Previous.Head.Position) {
		if err == nil && slices.Contains(j.LostHistory, file.File) {
			j.removeEntry(*file)
			err = j.writeHistory(ctx, file.First-1, file.Through)
		}
		if err != nil {
			return err
		}
	}
	return j.writeHistory(ctx, j.Previous.Head.Position, j.Head.Position)
}

// coverGaps adds a snapshot if a restore would otherwise replay a gap of the edit.
func (j *historyJob) coverGaps(ctx context.Context) error {
	var gapEnd, addedPosition uint64
	for index := range j.edit.Added {
		if entry := &j.edit.Added[index]; isGap(entry) {
			gapEnd = max(gapEnd, entry.Through)
		} else if entry.Kind == checkpoint.ResolverSnapshot {
			addedPosition = entry.Through
		}
	}
	if gapEnd <= max(j.previous.Snapshot.Through, addedPosition) {
		return nil
	}
	snapshot, err := j.source.OpenSnapshot(ctx, gapEnd)
	if snapshot != nil {
		defer snapshot.Close()
	}
	if snapshot == nil || addedPosition != 0 || snapshot.Position < gapEnd || snapshot.Position > j.Head.Position {
		return errors.Join(fmt.Errorf("the resolver has no snapshot between the lost position %d and %d yet", gapEnd, j.Head.Position), err)
	}
	return j.replaceSnapshot(ctx, snapshot)
}

package resolver

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/node"
	"github.com/civet-labs/cutlog/internal/server/resolver/ordering"
	"github.com/civet-labs/cutlog/internal/server/resolver/pipeline"
	"github.com/civet-labs/cutlog/internal/server/resolver/store"
)

// The retained history is this resolver's history from before a restore. It may have positions that the restore dropped, so it is
// never served. The rebuild takes from it only the headers of unhashed changes, because no cut says which replica's was published.

func (s *service) getRetainedOptions() store.Options {
	return store.Options{FS: s.options.FS, Directory: filepath.Join(s.environment.DataDirectory, node.RetainedHistoryDirectory)}
}

// openRetainedHistory returns nil if there is none, or if it is unreadable.
func (s *service) openRetainedHistory() *store.Store {
	options := s.getRetainedOptions()
	if _, err := options.FS.Stat(options.Directory); errors.Is(err, fs.ErrNotExist) {
		_ = store.Discard(options) // it finishes a discard that a crash has interrupted; otherwise the next start does
		return nil
	}
	retained, err := store.Open(options)
	if err != nil {
		s.discardRetainedHistory("it is unreadable: " + err.Error())
		return nil
	}
	return retained
}

func (s *service) discardRetainedHistory(cause string) {
	s.environment.Logger.Info("discarding the history from before the restore", "cause", cause)
	if err := store.Discard(s.getRetainedOptions()); err != nil {
		s.environment.Logger.Warn("cannot discard the history from before the restore", "error", err)
	}
}

// releaseRetainedHistory discards the retained history once the new one is durable through the same position, or needs its space.
func (r *instance) releaseRetainedHistory() {
	for retained := r.retained.Load(); retained != nil && r.lifetime.Err() == nil; retained = r.retained.Load() {
		ctx, cancel := context.WithTimeout(r.lifetime, time.Second)
		err := r.store.FlushThrough(ctx, retained.GetLastBounds().Through.Position)
		cancel()
		cause := "it has been rebuilt"
		if err != nil {
			if cause = "the disk is full"; !r.store.IsDiskFull() {
				continue
			}
		}
		r.retained.Store(nil)
		r.discardRetainedHistory(cause)
	}
}

// purgeRetainedHistory discards the retained history if it has a position through expired. Unhashed changes precede the first checkpoint,
// so a resolver that has reached the last one needs no further header.
func (r *instance) purgeRetainedHistory(expired uint64) (isPurged bool, _ error) {
	if retained := r.retained.Load(); retained != nil && retained.GetBase().Position >= expired {
		return true, nil
	} else if retained != nil && r.feed.position.Get() < r.environment.Archive.GetCheckpoint().Head.Position {
		return false, nil
	}
	r.retained.Store(nil)
	err := store.Discard(r.getRetainedOptions())
	return err == nil, err
}

// applyRetainedHeaders gives unhashed changes the headers that were published, and returns the length of the prefix that it has verified.
// The changes are consecutive. A segment ID is never reused, so it and the sequence identify a record in every restored history.
func (r *instance) applyRetainedHeaders(changes []ordering.Change) (verifiedCount int) {
	retained := r.retained.Load()
	if retained == nil {
		return 0
	}
	last := min(changes[len(changes)-1].Position, retained.GetLastBounds().Through.Position)
	for verifiedCount < len(changes) && changes[verifiedCount].Position <= last {
		first := changes[verifiedCount].Position
		blocks, err := retained.ReadBlocks(&protocol.ReadBlocks{From: first, To: last}, takeBatchBytes)
		page, decodeError := pipeline.DecodePage(blocks, first-1)
		if err != nil || decodeError != nil {
			r.environment.Logger.Warn("cannot read the history from before the restore", "position", first, "error", errors.Join(err, decodeError))
			return verifiedCount
		}
		for _, published := range page.GetChanges() {
			if published.Position > last {
				break
			}
			next := &changes[verifiedCount]
			if published.Position != next.Position || published.Segment != next.Segment || published.Sequence != next.Sequence {
				return verifiedCount
			}
			if verifiedCount++; isUnhashed(*next) {
				next.Header, next.Prepared = published.Header, nil
			}
		}
	}
	return verifiedCount
}

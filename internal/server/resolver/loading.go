package resolver

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/protocol/block"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/resolver/archived"
	"github.com/civet-labs/cutlog/internal/server/resolver/pipeline"
	"github.com/civet-labs/cutlog/internal/server/resolver/rule"
	"github.com/civet-labs/cutlog/internal/server/resolver/store"
)

var errReplaced = errors.New("the state of a checkpoint replaces the resolver's")

// loadedCheckpoint is the state at base.
type loadedCheckpoint struct {
	base     store.Base
	pipeline *pipeline.Pipeline
}

// compareCheckpoint stops the instance if its history contradicts the newest checkpoint, or once it has loaded one that it needs.
// Until then its files stay, and it continues with the cuts and its peers whenever the archive is unreachable.
func (r *instance) compareCheckpoint() {
	committed := r.environment.Archive.GetCheckpoint().Head
	if r.feed.position.Get() >= committed.Position {
		if own, err := r.store.ReadHead(committed.Position); err == nil && own != committed {
			r.stop(newContradictionError(committed.Position))
		}
		r.loadFailure.Store(nil)
		return
	}
	// The catalog is read only if the checkpoint would be needed with the best possible snapshot.
	if r.loaded != nil || !r.needsCheckpoint(committed.Position, committed.Position) {
		return
	}
	startTime := time.Now()
	if err := r.loadCheckpoint(); err != nil && r.lifetime.Err() == nil {
		if r.stopIfDamaged(err); r.loadFailure.Swap(new("cannot start from the checkpoint: "+err.Error())) == nil {
			r.environment.Logger.Warn("cannot start the resolver from the checkpoint", "error", err)
		}
		// The pipeline may have paused, and gets at least as long for the other sources.
		r.feed.position.WaitWithTimeout(r.lifetime, committed.Position, time.Since(startTime))
	}
}

func (r *instance) needsCheckpoint(position, snapshotPosition uint64) (isNeeded bool) {
	r.stepMachine(func(now time.Duration) { isNeeded = r.machine.NeedsCheckpoint(now, position, snapshotPosition) })
	return isNeeded
}

func makeArchiveSource(reader *archived.Reader) historySource {
	readBlocks := func(ctx context.Context, request *protocol.ReadBlocks) ([]block.Encoded, error) {
		return reader.ReadBlocks(ctx, request, 4*archiveReadBytes)
	}
	return historySource{"the archive", reader.Head.Position, readBlocks}
}

// probeArchive returns reader if the archive responds, and its history continues the resolver's or need not.
func (r *instance) probeArchive(ctx context.Context, reader *archived.Reader) (*archived.Reader, error) {
	own := r.store.GetLastBounds().Through
	if own.Position == 0 || own.Position < reader.Snapshot.Through || own.Position > reader.Head.Position {
		return reader, reader.Store.ReadAt(ctx, reader.Manifest, make([]byte, 1), 0)
	}
	expected, err := reader.ReadHead(ctx, own.Position)
	if err == nil && own != expected {
		err = newContradictionError(own.Position)
	}
	return reader, err
}

func newContradictionError(position uint64) error {
	return fmt.Errorf("%w: it contradicts the checkpoint at position %d", store.ErrDamaged, position)
}

// loadCheckpoint copies the archived history if the resolver has passed the archived snapshot, and otherwise replaces its state.
func (r *instance) loadCheckpoint() error {
	reader, err := readArchive(r.lifetime, r.service, r.probeArchive)
	if err != nil || !r.needsCheckpoint(reader.Head.Position, reader.Snapshot.Through) {
		return err
	}
	// The archive responds, so the pipeline pauses and leaves its processors to the replay.
	r.pipeline.StateMutex.Lock()
	defer r.pipeline.StateMutex.Unlock()
	if r.pipeline.State.GetHead().Position >= reader.Snapshot.Through {
		r.requestCopy(makeArchiveSource(reader))
		return nil
	}
	r.environment.Logger.Info("starting the resolver from a checkpoint",
		"position", r.feed.position.Get(), "snapshot_position", reader.Snapshot.Through, "checkpoint_position", reader.Head.Position)
	restored, err := downloadState(r.lifetime, reader, r.store)
	if err == nil {
		r.loaded = &loadedCheckpoint{store.Base{Head: reader.Head, CutNumber: reader.Cut + 1}, restored}
		r.stop(errReplaced)
	}
	return err
}

// downloadState loads a checkpoint's snapshot and replays the history after it. It uses the disk of local only for the idle logs.
func downloadState(ctx context.Context, reader *archived.Reader, local *store.Store) (*pipeline.Pipeline, error) {
	state, err := downloadSnapshot(ctx, reader, local)
	if err != nil {
		return nil, fmt.Errorf("read the archived snapshot at position %d: %w", reader.Snapshot.Through, err)
	}
	restored, source := &pipeline.Pipeline{State: state}, makeArchiveSource(reader)
	err = restored.ReplayHistory(ctx, source.position, source.readPage, pipeline.DiscardBlock)
	if err == nil && restored.State.GetHead() != reader.Head {
		err = fmt.Errorf("the archived history does not have the hashes of checkpoint %d at position %d", reader.Number, reader.Head.Position)
	}
	return restored, err
}

func downloadSnapshot(ctx context.Context, reader *archived.Reader, local *store.Store) (*rule.Resolver, error) {
	return local.DecodeSnapshot(readerAtFunc(func(buffer []byte, offset int64) error {
		ctx, cancel := context.WithTimeout(ctx, transport.PageTimeout)
		defer cancel()
		return reader.Store.ReadAt(ctx, reader.Snapshot.File, buffer, uint64(offset))
	}), int64(reader.Snapshot.File.Size))
}

// readerAtFunc fills the whole buffer, or fails.
type readerAtFunc func(buffer []byte, offset int64) error

// ReadAt implements io.ReaderAt.
func (f readerAtFunc) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := f(buffer, offset); err != nil {
		return 0, err
	}
	return len(buffer), nil
}

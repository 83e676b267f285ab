package indexer

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/indexer/index"
)

// outgoingCheckpoint is the one transfer that an indexer sends at a time.
type outgoingCheckpoint struct {
	transfer uint64
	archive  *io.PipeReader
	// watchdog ends a transfer whose receiver has stopped asking.
	watchdog *time.Timer

	mutex  sync.Mutex
	offset uint64
}

// checkFormatIsReadable protects an indexer of an earlier release, which would exit on a checkpoint that it cannot open.
func checkFormatIsReadable(version, maxFormat uint64) error {
	if version > maxFormat {
		return apierror.New(apierror.InvalidArgument,
			"the index has format version %d, and the requester reads at most %d; upgrade the requester", version, maxFormat)
	}
	return nil
}

func (r *replica) readCheckpoint(ctx context.Context, request *protocol.CheckpointChunkRequest) (*protocol.CheckpointChunk, error) {
	if request.Offset == 0 {
		if err := r.startTransfer(transport.GetConnectionContext(ctx), request); err != nil {
			return nil, err
		}
	}
	outgoing := r.outgoing.Load()
	if outgoing == nil || outgoing.transfer != request.Transfer {
		return nil, apierror.New(apierror.Unavailable, "%s has ended the transfer of its checkpoint", r.environment.Self.Name)
	}
	var chunk protocol.CheckpointChunk
	var readError error
	err := transport.Suspend(ctx, func() { chunk.Data, readError = outgoing.readChunk(request.Offset) })
	return &chunk, errors.Join(err, readError)
}

func (o *outgoingCheckpoint) readChunk(offset uint64) ([]byte, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if offset != o.offset {
		return nil, apierror.New(apierror.InvalidArgument, "the checkpoint's next offset is %d, not %d", o.offset, offset)
	}
	o.watchdog.Reset(checkpointStallTimeout)
	data := make([]byte, protocol.CheckpointChunkBytes)
	byteCount, err := io.ReadFull(o.archive, data)
	if o.offset += uint64(byteCount); errors.Is(err, io.ErrUnexpectedEOF) {
		err = nil // the receiver notices an archive without its end marker
	}
	return data[:byteCount], err
}

// startTransfer creates and sends a checkpoint in the background, until ctx ends.
func (r *replica) startTransfer(ctx context.Context, request *protocol.CheckpointChunkRequest) error {
	if r.disagreement.Load() != nil {
		// A copy would give this history a second vote that proves nothing.
		return apierror.New(apierror.Unavailable, "the history of %s differs from a peer's", r.environment.Self.Name)
	}
	// A refused requester asks again every peerInterval, so the check precedes the work.
	if err := checkFormatIsReadable(r.index.GetFormatVersion(), request.MaxFormat); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	source, destination := io.Pipe()
	outgoing := &outgoingCheckpoint{transfer: request.Transfer, archive: source, watchdog: time.AfterFunc(checkpointStallTimeout, cancel)}
	if !r.outgoing.CompareAndSwap(nil, outgoing) {
		cancel()
		return apierror.New(apierror.Overloaded, "%s is already sending a checkpoint", r.environment.Self.Name)
	}
	context.AfterFunc(ctx, func() { destination.CloseWithError(ctx.Err()) })
	go func() {
		defer cancel()
		defer r.outgoing.Store(nil)
		err := r.sendCheckpoint(ctx, request.MaxFormat, destination)
		destination.CloseWithError(err)
		if err = errors.Join(err, r.environment.FS.RemoveAll(r.getPath(outgoingDirectory))); err != nil {
			r.environment.Logger.Warn("cannot send a checkpoint", "error", err)
		}
	}()
	return nil
}

func (r *replica) sendCheckpoint(ctx context.Context, maxFormat uint64, destination io.Writer) error {
	directory := r.getPath(outgoingDirectory)
	if err := r.index.CreateCheckpoint(ctx, directory); err != nil {
		return err
	}
	// The version can have risen since startTransfer.
	if err := checkFormatIsReadable(r.index.GetFormatVersion(), maxFormat); err != nil {
		return err
	}
	return index.SendCheckpoint(r.environment.FS, directory, destination)
}

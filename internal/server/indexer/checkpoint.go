package indexer

import (
	"bufio"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/indexer/index"
)

const (
	// copySpeedup is about how many positions a copy brings in the time that a replay needs for one.
	copySpeedup = 5
	// minCopyLag is the least lag behind a peer at which a copy is worth its restart of the index.
	minCopyLag = 500_000
	// After blockedTimeout without a header, a peer that is ahead is the only source of progress.
	blockedTimeout = 5 * time.Second
	// blockedCopyInterval keeps an indexer that is cut off from the log servers from copying without pause.
	blockedCopyInterval = time.Minute
	// checkpointStallTimeout ends a transfer in which no byte moves.
	checkpointStallTimeout = 20 * time.Second
)

// copyCheckpointIfFaster reports whether incomingDirectory now holds a peer's
// checkpoint. The index stays open meanwhile, so the replay continues after a failed copy.
func (r *replica) copyCheckpointIfFaster(ctx context.Context, peers []*peer) bool {
	for _, source := range peers {
		status := r.getStatus()
		lag := source.position - min(source.position, status.Position)
		isBlocked := lag > 0 && status.BlockedFor > blockedTimeout && r.environment.Now() >= r.nextBlockedCopy
		if !isBlocked && (lag < minCopyLag || lag < source.position/copySpeedup) {
			continue
		}
		r.environment.Logger.Info("copying a peer's checkpoint", "peer", source.Name, "position", status.Position, "peer_position", source.position)
		r.copySource.Store(&source.Name)
		err := r.fetchCheckpoint(ctx, source.ID)
		r.copySource.Store(nil)
		if err == nil && r.index.GetHead().Position < source.position {
			r.nextBlockedCopy = r.environment.Now() + blockedCopyInterval
			return true
		}
		r.replayPause.recordFailure(r.environment.Now())
		if err = errors.Join(err, r.environment.FS.RemoveAll(r.getPath(incomingDirectory))); err != nil {
			r.environment.Logger.Warn("cannot copy a peer's checkpoint", "peer", source.Name, "error", err)
		}
	}
	return false
}

func (r *replica) fetchCheckpoint(ctx context.Context, source cluster.NodeID) error {
	if err := r.environment.FS.RemoveAll(r.getPath(incomingDirectory)); err != nil {
		return err
	}
	var download sync.WaitGroup
	defer download.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	archive, destination := io.Pipe()
	defer archive.Close()
	download.Go(func() { destination.CloseWithError(r.downloadChunks(ctx, source, destination)) })
	// The buffer takes a whole chunk, so that the next one is fetched while this one is written.
	buffered := bufio.NewReaderSize(archive, protocol.CheckpointChunkBytes)
	return index.ReceiveCheckpoint(r.environment.FS, r.getPath(incomingDirectory), buffered)
}

func (r *replica) downloadChunks(ctx context.Context, source cluster.NodeID, destination io.Writer) error {
	request := protocol.CheckpointChunkRequest{Transfer: rand.Uint64(), MaxFormat: index.MaxFormatVersion}
	for {
		chunkContext, cancel := context.WithTimeout(ctx, checkpointStallTimeout)
		chunk, err := transport.CallNode(chunkContext, r.environment.Dialer, source, protocol.ReadIndexCheckpoint, &request)
		if cancel(); err != nil {
			return err
		}
		r.replayPause.recordProgress(r.environment.Now(), len(chunk.Data))
		if _, err := destination.Write(chunk.Data); err != nil || len(chunk.Data) < protocol.CheckpointChunkBytes {
			return err
		}
		request.Offset += uint64(len(chunk.Data))
	}
}

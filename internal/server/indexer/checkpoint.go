package indexer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/indexer/index"
)

const (
	checkpointPath = "/internal/index/checkpoint"
	// maxFormatParameter names the latest index format that the requester reads. The first release omits it.
	maxFormatParameter = "max_format"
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

// writerFunc adapts a function to io.Writer.
type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func (r *replica) fetchCheckpoint(ctx context.Context, source cluster.NodeID) error {
	if err := r.environment.FS.RemoveAll(r.getPath(incomingDirectory)); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(checkpointStallTimeout, cancel)
	defer watchdog.Stop()
	path := fmt.Sprintf("%s?%s=%d", checkpointPath, maxFormatParameter, index.MaxFormatVersion)
	response, err := r.environment.Dialer.Do(ctx, source, transport.Request{Method: http.MethodGet, Path: path})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body := io.TeeReader(response.Body, writerFunc(func(data []byte) (int, error) {
		watchdog.Reset(checkpointStallTimeout)
		r.replayPause.recordProgress(r.environment.Now(), len(data))
		return len(data), nil
	}))
	return index.ReceiveCheckpoint(r.environment.FS, r.getPath(incomingDirectory), body)
}

// checkFormatIsReadable protects an indexer of an earlier release, which would exit on a checkpoint that it cannot open.
func checkFormatIsReadable(version uint64, maxFormat string) error {
	if maxVersion, err := strconv.ParseUint(cmp.Or(maxFormat, "1"), 10, 64); err != nil || version > maxVersion {
		return apierror.New(apierror.InvalidArgument, "the index has format version %d, and %s is %.16q; upgrade the requester", version, maxFormatParameter, maxFormat)
	}
	return nil
}

func (s *service) serveCheckpoint(writer http.ResponseWriter, request *http.Request) error {
	current, err := s.getReplica()
	if err != nil {
		return err
	}
	if current.disagreement.Load() != nil {
		// A copy would give this history a second vote that proves nothing.
		return apierror.New(apierror.Unavailable, "the history of %s differs from a peer's", s.environment.Self.Name)
	}
	if !s.checkpointMutex.TryLock() {
		return apierror.New(apierror.Overloaded, "%s is already sending a checkpoint", s.environment.Self.Name)
	}
	defer s.checkpointMutex.Unlock()
	files, directory := s.environment.FS, s.getPath(outgoingDirectory)
	// A refused requester asks again every peerInterval, so the check precedes the work.
	// It is repeated, because the version can rise meanwhile.
	maxFormat := request.URL.Query().Get(maxFormatParameter)
	if err := checkFormatIsReadable(current.index.GetFormatVersion(), maxFormat); err != nil {
		return err
	}
	if err = current.index.CreateCheckpoint(request.Context(), directory); err == nil {
		err = checkFormatIsReadable(current.index.GetFormatVersion(), maxFormat)
	}
	if err != nil {
		return errors.Join(err, files.RemoveAll(directory))
	}
	controller := http.NewResponseController(writer)
	err = index.SendCheckpoint(files, directory, writerFunc(func(data []byte) (int, error) {
		if err := controller.SetWriteDeadline(time.Now().Add(checkpointStallTimeout)); err != nil {
			return 0, err
		}
		return writer.Write(data)
	}))
	// The receiver notices an archive without its end marker.
	if err = errors.Join(err, files.RemoveAll(directory)); err != nil {
		s.environment.Logger.Warn("cannot send a checkpoint", "error", err)
	}
	return nil
}

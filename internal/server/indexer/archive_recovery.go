package indexer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/protocol/block"
	"github.com/civet-labs/cutlog/internal/rpc/logquery"
	"github.com/civet-labs/cutlog/internal/rpc/resolverquery"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/server/archive"
	"github.com/civet-labs/cutlog/internal/server/indexer/slotstore"
)

// rebuildOutageTimeout limits a rebuild's wait for log servers that are down, because no other checkpoint commits meanwhile.
const rebuildOutageTimeout = 2 * time.Second

// slotJobSource gives a slot job the rows and the content that the store lacks, from whichever node or object has them.
type slotJobSource struct {
	*slotReader
	job archive.Job
}

// uploadSlots replays the history if a rebuild begins before the local tables.
func (s slotJobSource) uploadSlots(ctx context.Context, result *protocol.ArchiveResult) error {
	err := s.store.RunArchiveJob(ctx, s.job, s.fetchContent, result)
	if !s.job.IsRebuild || !errors.Is(err, slotstore.ErrNeedsArchive) {
		return err
	}
	result.Edit.Added, result.Edit.Removed = nil, nil
	return s.store.RunReplayedJob(ctx, s.job, s.replayRows, s.fetchContent, result)
}

// replayRows implements slotstore.ReplayFunc.
func (s slotJobSource) replayRows(ctx context.Context, after change.Head) (rows []protocol.SlotRow, through change.Head, _ error) {
	request := &protocol.ReadBlocks{From: after.Position + 1, To: s.job.Head.Position}
	response, err := resolverquery.NewClient(s.environment.Dialer, nil).ReadBlocks(ctx, request)
	if err != nil {
		return nil, through, err
	}
	through = after
	for _, data := range response.Blocks {
		decoded, err := block.DecodeRange(data, through.Position, request.To)
		if err != nil {
			return nil, through, err
		}
		if decoded.After != through {
			return nil, through, fmt.Errorf("a resolver's history does not continue position %d", through.Position)
		}
		for row := range decoded.ListRows() {
			if s.job.Slots.Contains(row.GetSlot()) {
				rows = append(rows, *row)
			}
		}
		through = decoded.Through
	}
	if through == after {
		return nil, through, fmt.Errorf("a resolver returned no block after position %d", after.Position)
	}
	return rows, through, nil
}

// fetchContent implements slotstore.FetchFunc.
func (s slotJobSource) fetchContent(ctx context.Context, puts []change.Entry) ([]content.Part, error) {
	parts, err := s.fetchFromLogs(ctx, puts, nil)
	if err == nil || !s.job.IsRebuild && !isAbsentFromLogs(err) {
		return parts, err
	}
	parts = make([]content.Part, len(puts))
	for index := range puts {
		if parts[index], err = s.recoverPart(ctx, puts[index]); err != nil {
			return nil, err
		}
	}
	return parts, nil
}

// fetchFromLogs asks every replica. The error of an outage is not isAbsentFromLogs, because a server that is down may have the record.
func (s slotJobSource) fetchFromLogs(ctx context.Context, puts []change.Entry, losses cluster.AcceptedLosses) ([]content.Part, error) {
	ctx, cancel := context.WithCancelCause(logquery.WithEveryReplica(ctx))
	defer cancel(nil)
	if s.job.IsRebuild {
		getOutageStart := sync.OnceValue(time.Now)
		ctx = transport.WithOutageHandler(ctx, func() {
			if time.Since(getOutageStart()) >= rebuildOutageTimeout {
				cancel(errShardUnavailable)
			}
		})
	}
	return s.puller.FetchForArchive(ctx, puts, losses)
}

func isAbsentFromLogs(err error) bool {
	return errors.Is(err, logquery.ErrTrimmed) || errors.Is(err, logquery.ErrNoCopy)
}

// recoverPart returns a tombstone only with an operator's consent, and if every source has responded without the content.
func (s slotJobSource) recoverPart(ctx context.Context, put change.Entry) (content.Part, error) {
	stored, storedErr := s.findStoredPart(ctx, put)
	if stored != nil {
		return *stored, nil
	}
	parts, err := s.fetchFromLogs(ctx, []change.Entry{put}, s.job.AcceptedLosses)
	if isAbsentFromLogs(err) && storedErr == nil && s.job.Retention.Redactions.Contains(put.Path, put.Version) {
		return content.Part{Encoding: change.EncodingRedacted}, nil
	}
	if s.job.IsArchiveLossAccepted && put.Version <= s.environment.Archive.GetCheckpoint().Head.Position && isAbsentFromLogs(err) {
		parts, err = []content.Part{{Encoding: change.EncodingLost}}, nil
	}
	if errors.Is(err, logquery.ErrTrimmed) {
		return content.Part{}, fmt.Errorf("the logs have trimmed version %d of %q: %w", put.Version, put.Path,
			cmp.Or(storedErr, errors.New("no cache and no intact object has it")))
	} else if err != nil {
		return content.Part{}, err
	}
	if parts[0].Encoding == change.EncodingLost {
		if storedErr != nil {
			return content.Part{}, fmt.Errorf("version %d of %q may still have a copy: %w", put.Version, put.Path, storedErr)
		}
		s.environment.Logger.Warn("archiving a tombstone for lost content", "path", put.Path, "version", put.Version)
	}
	return parts[0], nil
}

// findStoredPart searches the caches of the group and, in a rebuild, the intact objects of the damaged checkpoint.
func (s slotJobSource) findStoredPart(ctx context.Context, put change.Entry) (part *content.Part, err error) {
	if s.job.IsRebuild {
		part, err = s.store.ReadArchivedPart(ctx, put.Path, put.Version)
	}
	request := &protocol.VerifyContent{Path: put.Path, Version: put.Version}
	for _, member := range s.job.RunningMembers {
		if part != nil {
			break
		}
		callContext, cancel := context.WithTimeout(ctx, transport.PageTimeout)
		response, callErr := transport.CallNode(callContext, s.environment.Dialer, member, protocol.ReadCachedPartCall, request)
		if cancel(); callErr == nil {
			part = response.Part
		}
		err = cmp.Or(err, callErr)
	}
	return part, err
}

// readCachedPart serves protocol.ReadCachedPartCall.
func (r *slotReader) readCachedPart(ctx context.Context, request *protocol.VerifyContent) (*protocol.CachedPart, error) {
	part, err := r.store.ReadCachedPart(ctx, request.Path, request.Version)
	return &protocol.CachedPart{Part: part}, err
}

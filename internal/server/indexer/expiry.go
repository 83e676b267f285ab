package indexer

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// After a start, reads wait up to retentionTimeout for a sequencer's view, which may have removed what the disk still holds.
// They then continue with the stored view, as they do on an indexer that a partition separates from the sequencers.
const retentionTimeout = 3 * time.Second

// readRetained calls read until no collection has begun meanwhile. It fails while the view lacks a collection that a checkpoint has begun.
// So the retention that read checks its request against covers every table that it sees, and a collected row never reads as absent.
func readRetained[T any](ctx context.Context, r *slotReader, read func(context.Context, *cluster.Retention) (*T, error)) (*T, error) {
	if !r.environment.Archive.IsCheckpointKnown() {
		if r.firstReadTime.CompareAndSwap(nil, new(time.Now())); time.Since(*r.firstReadTime.Load()) < retentionTimeout {
			return nil, apierror.New(apierror.Unavailable, "%s has not heard from a sequencer since it started", r.environment.Self.Name)
		}
	}
	for {
		retention := r.GetRetention()
		result, err := runRead(ctx, r, func(ctx context.Context) (*T, error) { return read(ctx, retention) })
		if r.GetRetention().Generation != retention.Generation {
			continue
		}
		if begun := r.environment.Archive.GetCheckpoint().RetentionGeneration; begun > retention.Generation {
			return nil, apierror.New(apierror.Unavailable, "the view of %s lacks collection %d", r.environment.Self.Name, begun)
		}
		return result, err
	}
}

// checkFiles admits a query by version at any position, because a retained tree has versions that are older than every retained position.
func (r *slotReader) checkFiles(ctx context.Context, retention *cluster.Retention, position uint64, queries []protocol.FileQuery) error {
	if retention.Oldest <= 1 {
		return nil
	}
	needsTree := func(query protocol.FileQuery) bool { return query.Version == 0 || query.Version > position }
	if position < retention.Oldest && slices.ContainsFunc(queries, needsTree) {
		if err := retention.CheckTree(position); err != nil {
			return err
		}
	}
	return r.store.CheckVersions(ctx, retention, queries)
}

// checkDifferences also admits what the change at the oldest position did.
func checkDifferences(retention *cluster.Retention, request *protocol.ReadDifferences) error {
	if request.To == retention.Oldest && request.From+1 == request.To {
		return nil
	}
	return cmp.Or(retention.CheckTree(request.From), retention.CheckTree(request.To))
}

package index

import (
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// snapshotSpacing times the file count is the least number of positions between
// snapshots. So snapshots add at most half a row for each change, and a
// read at any position visits a few rows for each file, however long the history is.
const snapshotSpacing = 2

// lastEpoch is above every epoch.
const lastEpoch = ^uint32(0)

// snapshot is a complete copy of the tree at the start of an epoch.
type snapshot struct {
	epoch     uint32
	fileCount uint64
}

func (x *Index) getSnapshots() []snapshot {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.snapshots
}

// findSnapshot returns the last snapshot at or before an epoch. Epoch 0's is the empty tree.
func findSnapshot(snapshots []snapshot, epoch uint32) (found snapshot) {
	for _, candidate := range snapshots {
		if candidate.epoch <= epoch {
			found = candidate
		}
	}
	return found
}

// runSnapshots ends only with an error, which may be that of ctx.
func (x *Index) runSnapshots(ctx context.Context) error {
	for {
		last := findSnapshot(x.getSnapshots(), lastEpoch)
		epochCount := max((last.fileCount*snapshotSpacing+x.epochLength-1)/x.epochLength, 1)
		if err := x.committed.Wait(ctx, x.getEpochBase(last.epoch+uint32(epochCount))); err != nil {
			return err
		}
		epoch := x.getEpoch(x.committed.Get() + 1)
		written, err := runQuery(ctx, x, x.getEpochBase(epoch), func(r *reader) snapshot { return r.writeSnapshot(epoch) })
		if err != nil {
			return err
		}
		x.mutex.Lock()
		x.snapshots = append(x.snapshots, written)
		x.mutex.Unlock()
	}
}

// writeSnapshot copies the tree at the start of an epoch. Readers ignore the
// rows until the marker, which is written last.
func (r *reader) writeSnapshot(epoch uint32) snapshot {
	written, batch := snapshot{epoch: epoch}, r.database.NewBatch(pebble.WithMaxRetainedSizeBytes(2*maxBatchBytes))
	defer batch.Close()
	var key []byte
	for cursor := r.openTree(r.getEpochBase(epoch), "", ""); cursor.next(); {
		if cursor.exists() {
			key = appendPathVersion(appendEpochPrefix(key[:0], epoch, snapshotKind), cursor.path, cursor.version)
			setRow(batch, key, cursor.value)
			written.fileCount++
		}
		if batch.Len() >= maxBatchBytes {
			r.fail(errors.Join(batch.Commit(pebble.NoSync), r.ctx.Err()))
			batch.Reset()
		}
	}
	if r.closeIterators(0); r.err == nil {
		setRow(batch, makeGlobalKey(snapshotKind, epoch), codec.Append(nil, &numberRow{written.fileCount}))
		r.fail(batch.Commit(pebble.NoSync))
	}
	return written
}

package slotstore

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2/sstable/block"

	"github.com/civet-labs/cutlog/internal/platform/bufferpool"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// Most cursors read into reused buffers: the operating system caches the files, and each block
// that enters Pebble's cache is an allocation. The remaining cursors admit indexes and popular blocks to that cache.
const (
	cacheAdmissionInterval = 16
	idleBufferPoolCount    = 8
	buffersPerPool         = 32
	// A pool is not reused after a value of more than maxPooledValueBytes, or more than maxPooledCursorCount cursors.
	maxPooledValueBytes  = 512 << 10
	maxPooledCursorCount = 128
)

// selectBufferPool returns the pool for a new cursor of table, or nil if the cursor should fill the block cache.
func (q *query) selectBufferPool(table *table) *block.BufferPool {
	// A lookup of a row fills the cache, which has room for the rows of a million files.
	if !table.Kind.isContent() && (table.isArchived() || len(q.scanCursors) == 0) {
		return nil
	}
	if (!table.Kind.isContent() || len(q.scanCursors) == 0) && table.cursorCount.Add(1)%cacheAdmissionInterval == 1 {
		return nil
	}
	if q.buffers == nil {
		select {
		case q.buffers = <-table.directory.bufferPools:
		default:
			q.buffers = new(block.BufferPool)
			q.buffers.Init(buffersPerPool)
		}
	}
	return q.buffers
}

// releaseBufferPool follows the closing of all cursors.
func (q *query) releaseBufferPool(cursorCount int) {
	if q.buffers == nil {
		return
	}
	if q.maxValueBytes <= maxPooledValueBytes && cursorCount <= maxPooledCursorCount {
		select {
		case q.store.files.bufferPools <- q.buffers:
			return
		default:
		}
	}
	q.buffers.Release()
}

// arena copies byte strings into buffers of the scope of a context. Short ones share a buffer.
type arena []byte

func (a *arena) clone(ctx context.Context, data []byte) []byte {
	const maxChunkBytes = 32 << 10
	if len(data) > maxChunkBytes/16 {
		return slices.Clip(codec.AppendInChunks(bufferpool.GetScope(ctx).Acquire(len(data)), data))
	}
	if cap(*a)-len(*a) < len(data) {
		*a = bufferpool.GetScope(ctx).Acquire(min(2*(cap(*a)+len(data)), maxChunkBytes))
	}
	*a = append(*a, data...)
	return slices.Clip((*a)[len(*a)-len(data):])
}

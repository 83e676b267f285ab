package slotstore

import (
	"bytes"
	"context"
	"io"
	"math"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/platform/bufferpool"
	"github.com/civet-labs/cutlog/internal/server/archive"
)

// journal/slot-archive.md has the measurements.
const (
	chunkBytes = 128 << 10
	// A sequential reader fetches 1/readAheadDivisor of its table ahead, because a scan passes all its tables in the same time.
	readAheadDivisor = 16
	// maxRunBytes bounds the read-ahead. A larger block is not cached.
	maxRunBytes = 4 << 20
	// fetchTimeout ends a request, which outlives its first reader because others may wait for it.
	fetchTimeout = 10 * time.Second
	// A table's reader is cached under readerIndex.
	readerIndex            = math.MaxUint64
	cacheItemOverheadBytes = 1 << 10
)

// singlePassKey marks the context of a scan that reads each chunk once.
type singlePassKey struct{}

type chunkKey struct {
	file  checkpoint.File
	index uint64
}

// cacheItem is a table's reader, or a chunk whose data and err are set before done is closed.
type cacheItem struct {
	size   uint64
	reader *tableReader
	done   chan struct{}
	data   []byte
	err    error
}

// archiveCache holds the recently used parts of archived tables.
type archiveCache struct {
	mutex          sync.Mutex
	items          *simplelru.LRU[chunkKey, *cacheItem]
	size, capacity uint64
}

func newArchiveCache(capacity uint64) *archiveCache {
	c := &archiveCache{capacity: capacity}
	// It fails only for a capacity below 1.
	c.items, _ = simplelru.NewLRU(math.MaxInt, func(_ chunkKey, item *cacheItem) { c.size -= item.size + cacheItemOverheadBytes })
	return c
}

// addItem needs c.mutex.
func (c *archiveCache) addItem(key chunkKey, item *cacheItem) {
	c.items.Remove(key)
	c.items.Add(key, item)
	for c.size += item.size + cacheItemOverheadBytes; c.size > c.capacity; {
		c.items.RemoveOldest()
	}
}

func (c *archiveCache) loadReader(ctx context.Context, store archive.Store, t *table) (*tableReader, error) {
	key := chunkKey{t.archived, readerIndex}
	c.mutex.Lock()
	item, isCached := c.items.Get(key)
	c.mutex.Unlock()
	if isCached {
		return item.reader, nil
	}
	reader, err := t.openReader(ctx, &archivedReadable{c, store, t.archived})
	if err == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.addItem(key, &cacheItem{size: uint64(len(reader.filter)), reader: reader})
	}
	return reader, err
}

// archivedReadable implements objstorage.Readable. Pebble verifies the checksum of each block.
type archivedReadable struct {
	cache *archiveCache
	store archive.Store
	file  checkpoint.File
}

func (r *archivedReadable) ReadAt(ctx context.Context, buffer []byte, offset int64) error {
	start, length := uint64(offset), uint64(len(buffer))
	if start > r.file.Size || length > r.file.Size-start {
		return io.ErrUnexpectedEOF
	}
	if length == 0 || length > maxRunBytes {
		return r.store.ReadAt(ctx, r.file, buffer, start)
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	for _, chunk := range r.requestChunks(ctx, start/chunkBytes, (start+length-1)/chunkBytes+1) {
		select {
		case <-chunk.done:
		case <-ctx.Done():
			return ctx.Err()
		}
		if chunk.err != nil {
			return chunk.err
		}
		buffer, start = buffer[copy(buffer, chunk.data[start%chunkBytes:]):], 0
	}
	return nil
}

// requestChunks returns the chunks from first to end, exclusive. If the preceding one is cached, it also reads ahead.
func (r *archivedReadable) requestChunks(ctx context.Context, first, end uint64) []*cacheItem {
	r.cache.mutex.Lock()
	defer r.cache.mutex.Unlock()
	chunkCount, aheadCount := (r.file.Size-1)/chunkBytes+1, min(r.file.Size/readAheadDivisor, maxRunBytes)/chunkBytes+1
	isSequential := first > 0 && r.cache.items.Contains(chunkKey{r.file, first - 1})
	if isSequential && ctx.Value(singlePassKey{}) != nil {
		// The chunks behind the scan would fill the cache, and evict those of other readers.
		for index := first - 1; index > 0 && r.cache.items.Remove(chunkKey{r.file, index - 1}); {
			index--
		}
	}
	if isSequential && !r.cache.items.Contains(chunkKey{r.file, end + aheadCount/2}) {
		return r.fetchMissingChunks(ctx, first, min(end+aheadCount, chunkCount))[:end-first]
	}
	// A second read of a chunk may be the start of a scan, which would otherwise wait for its second chunk.
	if r.cache.items.Contains(chunkKey{r.file, end - 1}) {
		return r.fetchMissingChunks(ctx, first, min(end+1, chunkCount))[:end-first]
	}
	return r.fetchMissingChunks(ctx, first, end)
}

// fetchMissingChunks starts one request for each run of missing chunks. It needs the cache's mutex.
func (r *archivedReadable) fetchMissingChunks(ctx context.Context, first, end uint64) (chunks []*cacheItem) {
	for index := first; index < end; {
		if chunk, isCached := r.cache.items.Get(chunkKey{r.file, index}); isCached {
			chunks, index = append(chunks, chunk), index+1
			continue
		}
		runStart, done := index, make(chan struct{})
		for ; index < end && !r.cache.items.Contains(chunkKey{r.file, index}); index++ {
			chunks = append(chunks, &cacheItem{size: min(chunkBytes, r.file.Size-index*chunkBytes), done: done})
			r.cache.addItem(chunkKey{r.file, index}, chunks[index-first])
		}
		go r.fetchRun(context.WithoutCancel(ctx), runStart, chunks[runStart-first:])
	}
	return chunks
}

func (r *archivedReadable) fetchRun(ctx context.Context, first uint64, chunks []*cacheItem) {
	defer close(chunks[0].done)
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	size := int(min(uint64(len(chunks))*chunkBytes, r.file.Size-first*chunkBytes))
	data := bufferpool.Acquire(size)[:size]
	defer bufferpool.Release(data)
	err := r.store.ReadAt(ctx, r.file, data, first*chunkBytes)
	for index, chunk := range chunks {
		// With a copy, one cached chunk does not retain its whole run.
		if chunk.data, chunk.err = bytes.Clone(data[index*chunkBytes:][:chunk.size]), err; err != nil {
			r.cache.mutex.Lock()
			r.cache.items.Remove(chunkKey{r.file, first + uint64(index)})
			r.cache.mutex.Unlock()
		}
	}
}

// removeFile forgets the parts of file, so that bytes that were damaged in transit are fetched again.
func (c *archiveCache) removeFile(file checkpoint.File) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range file.Size/chunkBytes + 1 {
		c.items.Remove(chunkKey{file, index})
	}
}

func (r *archivedReadable) Close() error { return nil }

func (r *archivedReadable) Size() int64 { return int64(r.file.Size) }

func (r *archivedReadable) NewReadHandle(objstorage.ReadBeforeSize) objstorage.ReadHandle {
	return new(objstorage.MakeNoopReadHandle(r))
}

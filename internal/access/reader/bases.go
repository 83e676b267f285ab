package reader

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/civet-labs/cutlog/internal/access/save"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// journal/content-encoding.md has the measurements behind these values.
const (
	// DefaultBaseTimeout is how long a save waits for its bases, plus baseTimeoutPerByte for each byte.
	DefaultBaseTimeout = 5 * time.Millisecond
	baseTimeoutPerByte = 20 * time.Nanosecond
	// minBaseFetchBytes is the size below which a delta saves too little to pay for a request.
	minBaseFetchBytes = 16 << 10
	// maxBaseFetchBytes bounds the fetches of a process. Beyond it, saves store whole files.
	maxBaseFetchBytes = 4 * content.MaxDeltaFileBytes
)

var baseFetchBudget = semaphore.NewWeighted(maxBaseFetchBytes)

// LoadDeltaBases reads into the cache the contents that files replace, where a delta is worth the request.
// It returns after about timeout at the latest, and never fails: without a base, a file is stored whole.
func (r *Reader) LoadDeltaBases(ctx context.Context, files []save.File, timeout time.Duration) {
	var queries []protocol.FileQuery
	var byteCount int64
	var position uint64
	for index := range files {
		file, size := &files[index], len(files[index].Content)
		if file.BaseVersion == 0 || size < minBaseFetchBytes || !content.IsDeltaSize(size) || !r.cache.IsEnabled() {
			continue
		}
		if r.cache.FindBase(content.Name{Path: file.Path, Version: file.BaseVersion}).Data != nil {
			continue
		}
		// The size of a base is unknown, so the indexer omits one that exceeds its share of the budget.
		if maxBytes := int64(min(2*size, content.MaxDeltaFileBytes)); baseFetchBudget.TryAcquire(maxBytes) {
			query := protocol.FileQuery{Path: file.Path, Version: file.BaseVersion, MaxContentBytes: uint32(maxBytes)}
			queries, byteCount, position = append(queries, query), byteCount+maxBytes, max(position, file.BaseVersion)
		}
	}
	if len(queries) == 0 {
		return
	}
	defer baseFetchBudget.Release(byteCount)
	ctx, cancel := context.WithTimeout(ctx, timeout+time.Duration(byteCount)*baseTimeoutPerByte)
	defer cancel()
	_, _, _ = r.withSharedContent().queryFiles(ctx, protocol.PositionSelector{Position: position}, queries) // it fills the cache
}

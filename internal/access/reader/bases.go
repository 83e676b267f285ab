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
	maxBaseFetchBytes = 2 * content.MaxDeltaFileBytes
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
		_, cached := r.cache.FindByName(content.Name{Path: file.Path, Version: file.BaseVersion})
		if cached == nil && baseFetchBudget.TryAcquire(int64(size)) {
			// The budget counts the new sizes, so the much larger base of a small file is left alone.
			query := protocol.FileQuery{Path: file.Path, Version: file.BaseVersion, OmitsLargeContent: size < protocol.LargeFileBytes/2}
			queries, byteCount, position = append(queries, query), byteCount+int64(size), max(position, file.BaseVersion)
		}
	}
	if len(queries) == 0 {
		return
	}
	defer baseFetchBudget.Release(byteCount)
	ctx, cancel := context.WithTimeout(ctx, timeout+time.Duration(byteCount)*baseTimeoutPerByte)
	defer cancel()
	_, _, _ = r.queryFiles(ctx, protocol.PositionSelector{Position: position}, queries) // it fills the cache
}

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
	// minBaseFetchBytes is the size below which a delta saves too little to pay for three requests.
	minBaseFetchBytes = 16 << 10
	// A late fetch runs on until baseFetchTimeout, because cancelling a request closes its connection.
	baseFetchTimeout = 2 * time.Second
	// maxBaseFetchBytes bounds the fetches of a process. Beyond it, saves store whole files.
	maxBaseFetchBytes = 2 * content.MaxDeltaFileBytes
)

var baseFetchBudget = semaphore.NewWeighted(maxBaseFetchBytes)

// baseFetch reads the bases of one change.
type baseFetch struct {
	paths []string
	// sizes are those of the new contents; byteCount is their sum.
	sizes     []int
	byteCount int64
	// position is the highest base version. If the change can apply, each path has its base there.
	position uint64
}

// LoadDeltaBases reads into the encoder's cache the contents that files replace,
// where a delta is worth the requests. It returns after about timeout at the
// latest, and never fails: without a base, a file is stored whole.
func (r *Reader) LoadDeltaBases(ctx context.Context, files []save.File, timeout time.Duration) {
	fetch := r.planBaseFetch(files)
	if len(fetch.paths) == 0 {
		return
	}
	finished := make(chan struct{})
	go func() {
		defer close(finished)
		defer baseFetchBudget.Release(fetch.byteCount)
		r.runBaseFetch(context.WithoutCancel(ctx), fetch)
	}()
	select {
	case <-finished:
	case <-ctx.Done():
	case <-time.After(timeout + time.Duration(fetch.byteCount)*baseTimeoutPerByte):
	}
}

// planBaseFetch acquires fetch.byteCount from baseFetchBudget.
func (r *Reader) planBaseFetch(files []save.File) (fetch baseFetch) {
	for index := range files {
		file, size := &files[index], len(files[index].Content)
		isWorthwhile := file.BaseVersion != 0 && size >= minBaseFetchBytes && content.IsDeltaSize(size)
		if isWorthwhile && !r.skipsCache && !r.cache.HasBase(file.Path) && baseFetchBudget.TryAcquire(int64(size)) {
			fetch.paths, fetch.sizes = append(fetch.paths, file.Path), append(fetch.sizes, size)
			fetch.byteCount, fetch.position = fetch.byteCount+int64(size), max(fetch.position, file.BaseVersion)
		}
	}
	return fetch
}

func (r *Reader) runBaseFetch(ctx context.Context, fetch baseFetch) {
	ctx, cancel := context.WithTimeout(ctx, baseFetchTimeout)
	defer cancel()
	_, entries, err := r.queryEntries(ctx, protocol.At{Position: fetch.position}, fetch.paths)
	if err != nil {
		return
	}
	var bases []File
	for index, entry := range entries {
		// The budget counts the new sizes, so a much larger base is left alone.
		if content.IsDeltaSize(int(entry.Size)) && int(entry.Size) <= 2*fetch.sizes[index] {
			bases = append(bases, File{Entry: entry})
		}
	}
	_ = r.fillContent(ctx, bases) // it fills the cache
}

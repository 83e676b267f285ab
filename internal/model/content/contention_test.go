package content

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/civet-labs/cutlog/internal/model/change"
)

// BenchmarkConcurrentEdits makes the cache calls of an edit on 4,000 goroutines, as a saturated proxy or load generator does.
// The files are small, so that a few cores take the locks as often as many would (journal/saturated-client.md).
func BenchmarkConcurrentEdits(b *testing.B) {
	const goroutineCount, fileBytes, fileCount = 4000, 2 << 10, 100_000
	cache := NewCache(processCacheBytes)
	var position atomic.Uint64
	b.SetParallelism(goroutineCount / runtime.GOMAXPROCS(0))
	b.RunParallel(func(iterations *testing.PB) {
		data := make([]byte, fileBytes)
		for iterations.Next() {
			version := position.Add(2)
			path := fmt.Sprint("file", version/2%fileCount)
			cache.FindBase(Name{Path: path})
			runtime.Gosched() // the read
			binary.LittleEndian.PutUint64(data, version)
			cache.AddFile(path, Base{Description: Description{Version: version, SHA256: sha256.Sum256(data)}, Data: data})
			data[fileBytes/2]++
			_, saved := cache.AppendEncoded(nil, "writer", &change.Operation{Path: path, BaseVersion: version}, data)
			cache.ReleaseBase(path, version)
			runtime.Gosched() // the save
			cache.NameByVersion([]SavedFile{saved}, version+1)
		}
	})
}

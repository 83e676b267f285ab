package contentcache

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func openTestCache(t *testing.T, directory string) *Cache {
	cache, err := Open(directory, MinCapacityBytes)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, cache.Close()) })
	return cache
}

func generateItems(count int) (items []Item) {
	for index := range count {
		content := bytes.Repeat(fmt.Appendf(nil, "%08d", index), 500)
		items = append(items, Item{NewKey(content, sha256.Sum256(content)), content})
	}
	return items
}

func countHits(t *testing.T, cache *Cache, items []Item) (hitCount int) {
	for _, item := range items {
		if content, isFound := cache.ReadContent(item.Key, uint64(len(item.Content))); isFound {
			require.Equal(t, item.Content, content)
			hitCount++
		}
	}
	return hitCount
}

func TestCacheIsSharedAndBounded(t *testing.T) {
	directory, items := t.TempDir(), generateItems(2000)
	openTestCache(t, directory).AddItems(items)
	reader := openTestCache(t, directory)
	require.Equal(t, 50, countHits(t, reader, items[len(items)-50:]))
	require.Zero(t, countHits(t, reader, items[:1000]))

	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	require.NoError(t, err)
	var totalBytes int64
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(t, err)
		totalBytes += info.Size()
	}
	require.LessOrEqual(t, totalBytes, int64(MinCapacityBytes))
}

func TestDamageCausesOnlyMisses(t *testing.T) {
	cache, items := openTestCache(t, t.TempDir()), generateItems(50)
	for _, offset := range []uint64{cache.getRingStart(), 0} {
		cache.AddItems(items)
		for index := range cache.shards {
			_, err := cache.shards[index].file.WriteAt(bytes.Repeat([]byte{0xff}, int(cache.ringBytes)), int64(offset))
			require.NoError(t, err)
		}
		require.Zero(t, countHits(t, cache, items))
	}
	cache.AddItems(items)
	require.Positive(t, countHits(t, cache, items))
}

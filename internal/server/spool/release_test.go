package spool

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/testutil/clocktest"
)

// For several ranges, http.ServeContent reads on a goroutine that can outlive the call.
func TestReadThatOutlivesItsReaderLeaksNoMemory(t *testing.T) {
	openItem := func(t *testing.T, store *Store) *Reader {
		item, err := store.OpenShared(t.Context(), "key", time.Minute, func(_ context.Context, output *Buffer) error {
			time.Sleep(time.Second)
			return output.Append(newBytes('a', 100))
		})
		require.NoError(t, err)
		return item
	}
	t.Run("after the release", func(t *testing.T) {
		clocktest.Run(t, func(t *testing.T) {
			store := NewStore(Options{MemoryBytes: 100})
			item := openItem(t, store)
			item.Release()
			_, err := item.Read(make([]byte, 1))
			require.Zero(t, store.GetMemoryBytes())
			require.Error(t, err)
		})
	})
	t.Run("during the release", func(t *testing.T) {
		clocktest.Run(t, func(t *testing.T) {
			store := NewStore(Options{MemoryBytes: 100})
			item := openItem(t, store)
			require.True(t, item.source.item.tryEvict())
			go func() { _, _ = item.Read(make([]byte, 1)) }()
			synctest.Wait()
			item.Release()
			time.Sleep(time.Minute)
			require.Zero(t, store.GetMemoryBytes())
		})
	})
}

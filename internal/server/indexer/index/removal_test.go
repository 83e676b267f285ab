package index

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestRemovalPausesAreProportionalAndEndUnderABacklog(t *testing.T) {
	pacer, now := removalPacer{}, time.Unix(100, 0)
	measurePause := func(duration time.Duration) time.Duration {
		end := now.Add(duration)
		pacer.recordRemoval(now, end)
		now = pacer.resumeTime
		return now.Sub(end)
	}
	start := now
	require.Equal(t, removalPauseFactor*time.Millisecond, measurePause(time.Millisecond))
	for now.Sub(start) < maxPacedDuration-maxRemovalPause {
		require.Equal(t, maxRemovalPause, measurePause(maxRemovalPause/2))
	}
	require.Zero(t, measurePause(time.Second))
	require.Zero(t, measurePause(time.Millisecond))
	now = now.Add(time.Second)
	require.NotZero(t, measurePause(time.Millisecond), "an idle second starts a new sequence")
}

func TestOnlyTablesOfAnOpenIndexWaitForTheirRemoval(t *testing.T) {
	lifetime, stop := context.WithCancel(t.Context())
	fs := &pacedRemovalFS{FS: vfs.NewMem(), lifetime: lifetime, pacer: removalPacer{resumeTime: time.Now().Add(time.Hour)}}
	for _, name := range []string{"000001.log", "000002.sst"} {
		file, err := fs.Create(name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
	require.NoError(t, fs.Remove("000001.log"))
	stop()
	require.NoError(t, fs.Remove("000002.sst"))
	require.Error(t, fs.Remove("000002.sst"))
}

package resolver

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/server/archive"
	"github.com/civet-labs/cutlog/internal/server/resolver/store"
	"github.com/civet-labs/cutlog/internal/testutil/buckettest"
)

// startTaggedCollection expires a history that only the archive has, with a tag at each position.
func startTaggedCollection(t *testing.T) (f *archiveFixture, head uint64) {
	f = newArchiveFixture(t, store.Options{FS: vfs.NewMem(), Directory: "/resolver", ChunkBytes: 1}, 1)
	f.commitCheckpoint(f.generateChanges(400))
	head = f.generateChanges(10)
	f.commitCheckpoint(head)
	f.writeSnapshot(head)
	f.evictAll()
	require.Greater(t, f.store.GetBase().Position, uint64(300))
	for oldest := range uint64(300) {
		f.expirePositions(oldest + 2)
	}
	return f, head
}

func TestCollectionReadsAnArchivedPageOnceForAllItsTags(t *testing.T) {
	f, head := startTaggedCollection(t)
	var readCount atomic.Int64
	f.bucket.SetFaults(func(operation buckettest.Operation, _ string) buckettest.Fault {
		if operation == buckettest.Read {
			readCount.Add(1)
		}
		return buckettest.NoFault
	})
	result, err := f.writeCheckpoint(f.model.GetHead(head))
	require.NoError(t, err)
	require.True(t, result.IsCollected)
	require.Less(t, readCount.Load(), int64(100))
	f.checkHistory()
}

func TestSlowReadsOfTaggedHeadsSpanSeveralCheckpoints(t *testing.T) {
	f, _ := startTaggedCollection(t)
	var seconds atomic.Int64
	f.getTime = func() time.Duration { return time.Duration(seconds.Add(1)) * headReadTime / 100 }
	require.False(t, f.commitCheckpoint(f.generateChanges(1)))
	for count := 0; !f.commitCheckpoint(f.generateChanges(1)); count++ {
		require.Less(t, count, 10, "each job must continue the last one's reads")
	}
	f.checkHistory()
}

func TestFailedCollectionKeepsTheNewHistory(t *testing.T) {
	f, previous := startTaggedCollection(t)
	earlier := f.bucket.GetObjects()
	f.bucket.SetFaults(func(operation buckettest.Operation, key string) buckettest.Fault {
		if operation == buckettest.Read && earlier[key] != nil {
			return buckettest.Fail
		}
		return buckettest.NoFault
	})
	result, err := f.writeCheckpoint(f.model.GetHead(f.generateChanges(5)))
	require.ErrorAs(t, err, new(archive.MaintenanceError))
	require.False(t, result.IsCollected)
	require.Empty(t, result.Edit.Removed)
	require.Len(t, result.Edit.Added, 1)
	require.Equal(t, previous+1, result.Edit.Added[0].First)
	require.Len(t, f.bucket.GetObjects(), len(earlier)+1)
}

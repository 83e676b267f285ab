package resolver

import (
	"io"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/protocol/block"
	"github.com/civet-labs/cutlog/internal/server/resolver/pipeline"
	"github.com/civet-labs/cutlog/internal/server/resolver/store"
	"github.com/civet-labs/cutlog/internal/testutil/disktest"
	"github.com/civet-labs/cutlog/internal/testutil/resolvertest"
)

// generateWithEvictions leaves most logs only on the disk. It needs a LogGenerationLength of 1.
func (f *diskFixture) generateWithEvictions(count int) {
	for range count {
		f.generateChanges(1)
		require.NoError(f, f.store.EvictLogs(f.pipeline.State.Logs))
	}
	require.Equal(f, f.model.GetHead(uint64(len(f.changes))), f.pipeline.State.GetHead())
}

func newEvictingFixture(t *testing.T, files vfs.FS) *diskFixture {
	f := newRealDiskFixture(t, files)
	f.options.LogGenerationLength = 1
	f.startStore()
	f.generateWithEvictions(20)
	return f
}

func TestIdleLogsSurvivePowerLossInABoundedFile(t *testing.T) {
	f := newDiskFixture(t, 0, vfs.NewCrashableMem())
	f.options.LogGenerationLength = 1
	for range 12 {
		f.startStore()
		f.generateWithEvictions(1 + f.random.IntN(20))
		require.NoError(t, f.writeSnapshot())
		f.generateWithEvictions(f.random.IntN(20))
		names, err := f.options.FS.List(f.options.Directory)
		require.NoError(t, err)
		require.LessOrEqual(t, len(slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".logs") })), 2)
		f.stop()
		f.options.FS = f.options.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 45 * f.random.IntN(3), RNG: f.random})
	}
	require.Empty(t, f.log.String(), "a crash never damages the snapshot")
}

func TestLostFileOfLogsIsRebuiltFromTheHistory(t *testing.T) {
	for name, loseFile := range disktest.FileLosses {
		t.Run(name, func(t *testing.T) {
			f := newEvictingFixture(t, vfs.Default)
			require.NoError(t, f.writeSnapshot())
			f.stop()
			path := disktest.FindLastPath(t, f.options.Directory+"/*.logs")
			require.NoError(t, loseFile(path, disktest.ReadFile(t, path)[:10]))
			f.startStore()
			require.Contains(t, f.log.String(), "replaying the whole history")
			f.generateWithEvictions(20)
		})
	}
}

func TestDamagedPageOfLogsPublishesNothing(t *testing.T) {
	f := newEvictingFixture(t, vfs.Default)
	require.NoError(t, f.writeSnapshot())
	path := disktest.FindLastPath(t, f.options.Directory+"/*.logs")
	require.NoError(t, os.WriteFile(path, make([]byte, len(disktest.ReadFile(t, path))), 0o600)) // valid pages of empty logs
	snapshot, err := f.store.OpenSnapshot()
	require.NoError(t, err)
	defer snapshot.Close()
	require.ErrorIs(t, snapshot.Copy(io.Discard), store.ErrDamaged)

	for range 100 {
		f.changes = append(f.changes, f.model.GenerateChange(f.random))
	}
	f.pipeline.ResolveChanges(f.changes[f.pipeline.State.GetHead().Position:], pipeline.PublishInOrder(func(resolved *block.Block) {
		require.Equal(t, f.model.GetHead(resolved.Through.Position), resolved.Through)
	}))
	require.ErrorIs(t, f.pipeline.State.Logs.GetError(), codec.ErrMalformed)
	require.ErrorIs(t, f.writeSnapshot(), codec.ErrMalformed)
}

func TestLogsOfAFailedFlushStayInMemory(t *testing.T) {
	files := disktest.NewPageCacheFS(t)
	f := newEvictingFixture(t, files)
	files.FailNextFlush(".logs", syscall.ENOSPC)
	var err error
	for attempt := 0; err == nil && attempt < 10; attempt++ {
		f.generateChanges(1)
		err = f.store.EvictLogs(f.pipeline.State.Logs)
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.NoError(t, f.writeSnapshot())
	f.stop()
	files.DropCache()
	f.startStore()
	f.generateWithEvictions(20)
	require.Empty(t, f.log.String())
}

func TestIdleLogsAreServedAfterAStartFromTheCheckpoint(t *testing.T) {
	f := newArchiveFixture(t, store.Options{FS: vfs.Default, Directory: t.TempDir() + "/resolver", LogGenerationLength: 1}, 0)
	f.generateChanges(200)
	f.generateChanges(1)
	end := f.generateChanges(1)
	f.expirePositions(end)
	f.commitCheckpoint(end)
	f.restartFromCheckpoint()
	f.stopStore()
	f.startStore(f.service)
	require.NotNil(t, f.pipeline.State.Logs.GetPages())

	request, lastSequences := &protocol.ReadOutcomes{Through: end}, map[protocol.LogID]uint64{}
	for _, resolved := range f.changes {
		lastSequences[resolved.Log] = resolved.Sequence
	}
	for log := range lastSequences {
		request.Logs = append(request.Logs, log)
		request.Cursors = append(request.Cursors, protocol.ReceiptCursor{Agent: resolvertest.FormatAgent(log), Next: 1, Limit: 1})
	}
	byLog, err := f.readOutcomes(t.Context(), request)
	require.NoError(t, err)
	byName, err := f.readOutcomes(t.Context(), &protocol.ReadOutcomes{Through: end, Cursors: request.Cursors})
	require.NoError(t, err)
	agents, err := f.readAgents(t.Context(), &protocol.ReadAgents{Through: end, Logs: request.Logs})
	require.NoError(t, err)
	for index, log := range request.Logs {
		require.Equal(t, lastSequences[log], byLog.Runs[index].LastSequence)
		require.False(t, byName.Runs[index].ProvesAbsence(1))
		require.Equal(t, resolvertest.FormatAgent(log), agents.Names[index])
	}
	require.Equal(t, f.model.GetHead(f.generateChanges(200)), f.pipeline.State.GetHead())
}

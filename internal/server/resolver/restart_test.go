package resolver

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/platform/disk"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/protocol/block"
	"github.com/civet-labs/cutlog/internal/server/resolver/ordering"
	"github.com/civet-labs/cutlog/internal/server/resolver/pipeline"
	"github.com/civet-labs/cutlog/internal/server/resolver/rule"
	"github.com/civet-labs/cutlog/internal/server/resolver/store"
	"github.com/civet-labs/cutlog/internal/testutil/resolvertest"
)

// diskFixture compares a pipeline and its store with the naive model.
type diskFixture struct {
	*testing.T
	random   *rand.Rand
	model    *resolvertest.Model
	changes  []ordering.Change
	options  store.Options
	store    *store.Store
	pipeline *pipeline.Pipeline
	log      bytes.Buffer
	stop     func()
	// flushesEachBlock makes the chunks' boundaries independent of when the store's writer runs.
	flushesEachBlock bool
}

func newDiskFixture(t *testing.T, seed uint64, files vfs.FS) *diskFixture {
	return &diskFixture{
		T: t, random: rand.New(rand.NewPCG(seed, 0)), model: resolvertest.NewModel(),
		options: store.Options{FS: files, Directory: "/resolver", ChunkBytes: 100 << 10},
	}
}

// restoreState opens the store, and returns the position to which it has restored the state.
func (f *diskFixture) restoreState() (_ uint64, err error) {
	if f.store, err = store.Open(f.options); err != nil {
		return 0, err
	}
	if f.pipeline, err = restorePipeline(f.Context(), f.store, slog.New(slog.NewTextHandler(&f.log, nil))); err != nil {
		return 0, err
	}
	head := f.pipeline.State.GetHead()
	require.Equal(f, f.model.GetHead(head.Position), head)
	cursor := f.pipeline.MakeCursor(f.store.GetLastBounds())
	require.Equal(f, head.Position, cursor.Position)
	require.LessOrEqual(f, cursor.CutNumber, cursor.Position)
	return head.Position, nil
}

func (f *diskFixture) startStore() (restoredPosition uint64) {
	restoredPosition, err := f.restoreState()
	require.NoError(f, err)
	ctx, cancel := context.WithCancel(context.Background())
	result, running := make(chan error, 1), f.store
	go func() { result <- running.Run(ctx) }()
	f.stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(f, <-result)
	})
	f.Cleanup(f.stop)
	return restoredPosition
}

// generateChanges also resolves those that a crash has lost.
func (f *diskFixture) generateChanges(count int) {
	for range count {
		f.changes = append(f.changes, f.model.GenerateChange(f.random))
	}
	f.pipeline.ResolveChanges(
		f.changes[f.pipeline.State.GetHead().Position:],
		pipeline.PublishInOrder(func(resolved *block.Block) {
			if f.store.Append(resolved.Encode()); f.flushesEachBlock {
				assert.NoError(f, f.store.FlushThrough(f.Context(), resolved.Through.Position))
			}
		}),
	)
}

func (f *diskFixture) writeSnapshot() error {
	return f.store.WriteSnapshot(f.Context(), f.pipeline.State, &f.pipeline.StateMutex)
}

func (f *diskFixture) checkHistory() error {
	request := protocol.ReadBlocks{From: 1, To: f.pipeline.State.GetHead().Position, NewestFirst: f.random.IntN(2) == 0}
	blocks, err := f.store.ReadBlocks(&request, math.MaxInt)
	if err != nil {
		return err
	}
	if request.NewestFirst {
		slices.Reverse(blocks)
	}
	var previous change.Head
	for _, encoded := range blocks {
		decoded, err := block.DecodeWithHashes(encoded.Data)
		require.NoError(f, err)
		require.Equal(f, previous, decoded.After)
		previous = decoded.Through
	}
	require.Equal(f, f.model.GetHead(request.To), previous)
	position := f.random.Uint64N(request.To + 1)
	head, err := f.store.ReadHead(position)
	require.Equal(f, f.model.GetHead(position), head)
	return err
}

func TestHistoryAgreesWithModelAcrossRestartsAndPowerLoss(t *testing.T) {
	for seed := range uint64(6) {
		f, snapshotPosition := newDiskFixture(t, seed, vfs.NewCrashableMem()), 0
		for round := range 10 {
			require.GreaterOrEqual(t, int(f.startStore()), snapshotPosition)
			if f.generateChanges(f.random.IntN(300)); f.random.IntN(3) == 0 {
				require.NoError(t, f.writeSnapshot())
				snapshotPosition = len(f.changes)
			}
			f.generateChanges(f.random.IntN(100))
			require.NoError(t, f.checkHistory())
			if f.stop(); round%3 > 0 {
				f.options.FS = f.options.FS.(*vfs.MemFS).CrashClone(
					vfs.CrashCloneCfg{UnsyncedDataPercent: 45 * f.random.IntN(3), RNG: f.random},
				)
			}
		}
		require.Len(t, f.changes, int(f.startStore()), "a graceful stop loses nothing")
		require.Empty(t, f.log.String(), "a crash never damages the snapshot")
	}
}

func TestRestartReplaysOnlyWhatFollowsTheSnapshot(t *testing.T) {
	f := newDiskFixture(t, 0, vfs.NewMem())
	f.startStore()
	f.generateChanges(2000)
	require.NoError(t, f.writeSnapshot())
	snapshotBytes := f.pipeline.ReplayBytes.Load()
	for range 10 {
		next := f.model.GenerateChange(f.random)
		if f.model.History[next.Position-1].Status == change.StatusInvalid {
			next.Header = nil // the history omits it, so a replay does not count it
		}
		f.changes = append(f.changes, next)
	}
	f.generateChanges(0)
	expectedBytes := f.pipeline.ReplayBytes.Load() - snapshotBytes
	f.stop()
	require.Equal(t, uint64(2010), f.startStore())
	require.Equal(t, expectedBytes, f.pipeline.ReplayBytes.Load())
}

func TestDamageToAnyFileIsDetectedOrHarmless(t *testing.T) {
	intact := vfs.NewCrashableMem()
	f := newDiskFixture(t, 0, intact)
	f.flushesEachBlock = true
	f.startStore()
	f.generateChanges(400)
	require.NoError(t, f.writeSnapshot())
	f.generateChanges(400)
	f.stop()
	names, err := intact.List(f.options.Directory)
	require.NoError(t, err)
	detectedCount := 0
	for _, name := range slices.Sorted(slices.Values(names)) {
		for kind := range 3 {
			files, path := intact.CrashClone(
				vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: f.random},
			), intact.PathJoin(
				f.options.Directory,
				name,
			)
			file, err := files.Open(path)
			require.NoError(t, err)
			data, err := io.ReadAll(file)
			require.NoError(t, errors.Join(err, file.Close(), files.Remove(path)))
			offset := f.random.IntN(len(data))
			if data[offset] ^= 1; kind > 0 {
				require.NoError(t, disk.ReplaceFile(files, path, data[:[]int{1: len(data), 2: offset}[kind]]))
			}
			f.options.FS = files
			if _, err = f.restoreState(); err == nil {
				err = f.checkHistory()
			}
			if err != nil {
				require.ErrorIs(t, err, store.ErrDamaged)
				require.True(t, strings.HasSuffix(name, ".chunk"), "%s can be recomputed from the chunks", name)
				require.NoError(t, store.Discard(f.options))
				require.Zero(t, f.startStore())
				detectedCount++
			}
		}
	}
	require.GreaterOrEqual(t, detectedCount, 6)
}

func TestHistoryIsReadableWhileTheDiskIsFullAndWrittenLater(t *testing.T) {
	var isFull atomic.Bool
	f := newDiskFixture(t, 0, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt) {
			return syscall.ENOSPC
		}
		return nil
	})))
	f.options.QueueBytes = 1000
	f.startStore()
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	for range 3 {
		isFull.Store(true)
		f.generateChanges(200)
		require.Eventually(t, f.store.IsDiskFull, time.Minute, time.Millisecond)
		require.ErrorIs(t, f.writeSnapshot(), syscall.ENOSPC)
		require.NoError(t, f.checkHistory())
		require.ErrorIs(t, f.store.WaitForCapacity(cancelled), context.Canceled, "the queue is full")
		isFull.Store(false)
		require.NoError(t, f.store.WaitForCapacity(t.Context()))
	}
	f.stop()
	require.Equal(t, uint64(600), f.startStore())
	_, err := f.store.ReadHead(601)
	require.ErrorIs(t, err, apierror.Unavailable)
}

func TestCopyContinuesInsideAPeersBlockAndRefusesAnotherHistory(t *testing.T) {
	history := resolvertest.NewHistory()
	history.GenerateBlocks(rand.New(rand.NewPCG(0, 0)), 50)
	end := uint64(len(history.Changes))
	copyAfter := func(changes []ordering.Change) (change.Head, error) {
		p := pipeline.Pipeline{State: rule.New(rule.Seed{1, 2})}
		p.ResolveChanges(changes, pipeline.DiscardBlock)
		err := p.ReplayHistory(t.Context(), end, func(ctx context.Context, request *protocol.ReadBlocks) ([]block.Encoded, error) {
			response, _ := history.ReadBlocks(ctx, request) // it never fails
			return block.DecodeResponse(response)
		}, pipeline.DiscardBlock)
		return p.State.GetHead(), err
	}
	for position := range 30 {
		head, err := copyAfter(history.Changes[:position])
		require.NoError(t, err)
		require.Equal(t, history.GetHead(end), head)
	}
	head, err := copyAfter([]ordering.Change{{Log: 1, Sequence: 1, Agent: "other"}})
	require.ErrorIs(t, err, codec.ErrMalformed)
	require.Equal(t, uint64(1), head.Position)
}

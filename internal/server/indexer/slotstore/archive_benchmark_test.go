package slotstore

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/platform/bucket"
	"github.com/civet-labs/cutlog/internal/platform/cputime"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/archive"
)

// editsPerSlotAndCheckpoint is that of 20,000 saves a second, and a checkpoint every 20 s.
const editsPerSlotAndCheckpoint = 780

// delayedBucket gives each read 30 ms to its first byte, and 80 MB/s.
type delayedBucket struct {
	bucket.Bucket
	readCount, readBytes, createdBytes atomic.Int64
}

func (d *delayedBucket) Create(ctx context.Context, key string, data []byte) error {
	d.createdBytes.Add(int64(len(data)))
	return d.Bucket.Create(ctx, key, data)
}

func (d *delayedBucket) ReadAt(ctx context.Context, key string, buffer []byte, offset int64) error {
	d.readCount.Add(1)
	d.readBytes.Add(int64(len(buffer)))
	time.Sleep(30*time.Millisecond + time.Duration(len(buffer))*time.Second/80e6)
	return d.Bucket.ReadAt(ctx, key, buffer, offset)
}

func startBenchmarkStore(b *testing.B, slots cluster.SlotSet, tracker *archive.Tracker) *Store {
	store, err := Open(Options{FS: vfs.Default, Directory: b.TempDir(), Logger: slog.Default(), Archive: tracker})
	require.NoError(b, err)
	b.Cleanup(func() { store.Close() })
	b.Cleanup(startStore(b, store))
	for slot := range slots.All() {
		store.Create(slot)
	}
	return store
}

func (l *testLeader) sumEntryBytes(b *testing.B) (byteCount float64) {
	for _, entry := range l.listEntries(b) {
		byteCount += float64(entry.File.Size)
	}
	return byteCount
}

// BenchmarkArchive ingests the workload with checkpoints, and then reads it on empty stores.
func BenchmarkArchive(b *testing.B) {
	slotCount, editCount := *benchmarkSlotCount, *benchmarkSlotCount**editsPerSlot
	w := generateWorkload(b, slotCount, editCount+slotCount*burstSeconds*burstPutsPerSlotAndSecond)
	directory, err := bucket.Open("file://" + b.TempDir())
	require.NoError(b, err)
	objects := &delayedBucket{Bucket: directory}
	leader := newTestLeader(objects, func(_ context.Context, puts []change.Entry) (parts []content.Part, _ error) {
		for _, entry := range puts {
			var put workloadPut
			w.loadPut(int(entry.Version-1), &put)
			parts = append(parts, put.part)
		}
		return parts, nil
	})
	store := startBenchmarkStore(b, w.slots, leader.tracker)
	store.limits.maxRewriteWait = time.Hour // so that each rewrite is counted
	c := &campaign{workload: w, store: store, random: rand.New(rand.NewPCG(3, 3)), sequences: map[string]uint64{}}
	var processTime, maxDuration time.Duration
	writeCheckpoint := func() {
		start, startTime := time.Now(), cputime.GetProcessTime()
		assert.NoError(b, leader.commitCheckpoint(b.Context(), store, store.GetHead(0).Position, w.slots))
		processTime, maxDuration = processTime+cputime.GetProcessTime()-startTime, max(maxDuration, time.Since(start))
		leader.tracker.Offer(leader.committed.Checkpoint)
	}
	c.ingestThrough(w.fileCount)
	writeCheckpoint()
	importBytes := leader.sumEntryBytes(b)
	objects.createdBytes.Store(0)
	objects.readBytes.Store(0)
	for processTime, maxDuration = 0, 0; c.head < w.fileCount+editCount; writeCheckpoint() {
		c.ingestThrough(min(c.head+slotCount*editsPerSlotAndCheckpoint, w.fileCount+editCount))
	}
	b.Run("Jobs", func(b *testing.B) {
		b.ReportMetric(float64(processTime)/float64(editCount), "ns/op")
		b.ReportMetric((leader.sumEntryBytes(b)-importBytes)/float64(editCount), "archive-B")
		b.ReportMetric(float64(objects.readBytes.Load())/float64(editCount), "downloaded-B")
		b.ReportMetric(float64(objects.createdBytes.Load())/float64(editCount), "uploaded-B")
		b.ReportMetric(float64(len(leader.listEntries(b))), "entries")
		b.ReportMetric(maxDuration.Seconds(), "longest-s")
	})
	measureEmptyStore := func(name string, use func(*Store)) {
		b.Run(name, func(b *testing.B) {
			readCount, readBytes := objects.readCount.Load(), objects.readBytes.Load()
			for b.Loop() {
				empty, err := Open(Options{FS: vfs.Default, Directory: b.TempDir(), Logger: slog.Default(), Archive: leader.tracker})
				require.NoError(b, err)
				for slot := range w.slots.All() {
					empty.Create(slot)
				}
				require.NoError(b, empty.LoadCheckpoint(b.Context(), w.slots))
				use(empty)
				require.NoError(b, empty.Close())
			}
			b.ReportMetric(float64(objects.readCount.Load()-readCount)/float64(b.N), "requests")
			b.ReportMetric(float64(objects.readBytes.Load()-readBytes)/float64(b.N)/1e6, "MB")
		})
	}
	measureEmptyStore("Build", func(empty *Store) {
		request := protocol.ReadTree{Slots: c.slots, Prefix: "src/project001", WithContent: true}
		request.Position = uint64(c.head - c.random.IntN(editCount))
		for isFirst := true; isFirst || request.After != ""; isFirst = false {
			require.NoError(b, empty.RunWithArchive(b.Context(), func(ctx context.Context) error {
				page, missing, err := empty.ReadTree(ctx, &request)
				if require.Empty(b, missing); err == nil {
					request.After = page.After
				}
				return err
			}))
		}
	})
	measureEmptyStore("Download", func(empty *Store) { require.NoError(b, empty.downloadSnapshots(b.Context())) })
	c.burstStart = uint64(c.head)
	store.limits.maxRewriteWait = time.Second
	var job sync.WaitGroup
	defer job.Wait()
	b.Run("Burst", func(b *testing.B) {
		job.Go(func() {
			for range 2 {
				time.Sleep(burstSeconds * time.Second * 2 / 5)
				writeCheckpoint()
			}
		})
		c.measureBurst(b)
	})
}

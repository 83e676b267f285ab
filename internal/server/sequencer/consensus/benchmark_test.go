package consensus

import (
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/platform/disk"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
	"github.com/civet-labs/cutlog/internal/testutil/latencytest"
)

const benchmarkCommandBytes = 200

// BenchmarkCommit commits one batch at a time on three voters in this process.
func BenchmarkCommit(b *testing.B) {
	for _, flushLatency := range []time.Duration{0, 4 * time.Millisecond} {
		for _, batchSize := range []int{1, 4000} {
			b.Run(fmt.Sprintf("flush %v, batch %d", flushLatency, batchSize), func(b *testing.B) {
				g := startDiskGroup(b, 3, 0, func() vfs.FS {
					flusher := new(disk.Flusher)
					flusher.SetLatency(flushLatency)
					return disk.WrapFS(vfs.Default, flusher)
				})
				g.commitRows(1, 1)
				command, applied := make([]byte, benchmarkCommandBytes), make(chan struct{}, 1)
				latencytest.MeasureLatencies(b, func() {
					for _, m := range g.members {
						m.process(func(time.Duration) {
							for range batchSize - 1 {
								_ = m.node.Propose(command, nil) // only the leader accepts
							}
							_ = m.node.Propose(command, func() { applied <- struct{}{} })
						})
					}
					select {
					case <-applied:
					case <-time.After(10 * time.Second):
						b.Fatal("the leader changed")
					}
				})
			})
		}
	}
}

// BenchmarkSnapshot restores a wiped member from a store of 512 MiB, and reports the peak of the heap.
func BenchmarkSnapshot(b *testing.B) {
	const rowBytes, batchRows, batchCount = 1024, 1024, 512
	g := startDiskGroup(b, 2, 0, getDefaultFS)
	source, target := g.members[0], g.members[1]
	random, rows := rand.NewChaCha8([32]byte{}), make([]protocol.Row, batchRows)
	for batch := range batchCount {
		for index := range rows {
			rows[index] = protocol.Row{Key: fmt.Appendf(nil, "s%09d", batch*batchRows+index), Value: make([]byte, rowBytes)}
			_, _ = random.Read(rows[index].Value) // cannot fail
		}
		require.NoError(b, raftstore.WriteRows(source.storage.GetStore(), rows))
	}
	b.SetBytes(rowBytes * batchRows * batchCount)
	var peakBytes uint64
	for b.Loop() {
		target.stop()
		require.NoError(b, os.RemoveAll(target.config.Directory))
		target.start()
		require.Eventually(b, func() (isRestored bool) {
			var statistics runtime.MemStats
			runtime.ReadMemStats(&statistics)
			peakBytes = max(peakBytes, statistics.HeapAlloc)
			target.process(func(time.Duration) {
				isRestored = target.rowCount == batchRows*batchCount && target.node.gate.isCurrent
			})
			return isRestored
		}, time.Minute, 20*time.Millisecond)
	}
	b.ReportMetric(float64(peakBytes>>20), "heap-MiB")
}

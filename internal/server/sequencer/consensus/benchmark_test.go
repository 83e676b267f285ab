package consensus

import (
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/platform/cputime"
	"github.com/civet-labs/cutlog/internal/platform/disk"
	"github.com/civet-labs/cutlog/internal/protocol"
)

const benchmarkCommandBytes = 200

// measureLatencies reports the percentiles and the process's CPU time of each call of run.
func measureLatencies(b *testing.B, run func()) {
	var latencies []time.Duration
	cpuStart := cputime.GetProcessTime()
	for b.Loop() {
		start := time.Now()
		run()
		latencies = append(latencies, time.Since(start))
	}
	cpuNanoseconds := (cputime.GetProcessTime() - cpuStart).Nanoseconds()
	slices.Sort(latencies)
	b.ReportMetric(float64(cpuNanoseconds)/1000/float64(len(latencies)), "cpu-µs/op")
	b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-µs")
}

// BenchmarkFlush compares the candidates for the log's storage.
func BenchmarkFlush(b *testing.B) {
	command := make([]byte, benchmarkCommandBytes)
	for name, size := range map[string]int{"zeroed file": logFileBytes, "growing file": 0} {
		b.Run(name, func(b *testing.B) {
			file, err := directory{vfs.Default, b.TempDir()}.createLogFile(1, size)
			require.NoError(b, err)
			defer file.Close()
			var offset int64
			measureLatencies(b, func() {
				_, err := file.WriteAt(command, offset)
				require.NoError(b, err)
				require.NoError(b, file.SyncData())
				offset += benchmarkCommandBytes
			})
		})
	}
	b.Run("Pebble", func(b *testing.B) {
		database, err := pebble.Open(b.TempDir(), nil)
		require.NoError(b, err)
		defer database.Close()
		measureLatencies(b, func() { require.NoError(b, database.Set([]byte("key"), command, pebble.Sync)) })
	})
}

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
				measureLatencies(b, func() {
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
		require.NoError(b, writeRows(source.storage.getStore(), rows))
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

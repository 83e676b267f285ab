package index

import (
	"cmp"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/platform/cputime"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/resolver/ordering"
	"github.com/civet-labs/cutlog/internal/server/resolver/rule"
)

var (
	benchmarkFileCount      = flag.Int("files", 2_000_000, "the number of files in BenchmarkHistory")
	benchmarkConflictPeriod = flag.Int("conflict-period", 50, "one in this many edits of BenchmarkHistory loses")
	benchmarkEpochLength    = flag.Uint64("epoch-length", 0, "the epoch length in BenchmarkHistory")
	benchmarkDirectory      = flag.String("directory", "", "where BenchmarkHistory keeps its index, for BenchmarkSnapshotCycle")
)

const (
	benchmarkAgentCount = 4000
	filesPerProject     = 50_000
)

func formatBenchmarkPath(file int) string {
	return "project" + strconv.Itoa(file/filesPerProject) + "/package" + strconv.Itoa(file%filesPerProject/50) + "/internal/source_file_" + strconv.Itoa(file%50) + ".go"
}

// workload creates every file, and then edits single files: half of the edits
// are uniform, half are skewed, and some have a stale base.
type workload struct {
	random    *rand.Rand
	position  int
	versions  []uint64
	sequences [benchmarkAgentCount + 1]uint64
	header    change.Header
}

func (w *workload) generateChange(next *ordering.Change) {
	fileCount := len(w.versions)
	file := w.position
	if w.position >= fileCount {
		file = w.random.IntN(fileCount) >> (w.position % 2 * w.random.IntN(20))
	}
	file = file * 7919 % fileCount
	operation := change.Operation{
		Kind: change.Put, Path: formatBenchmarkPath(file), BaseVersion: w.versions[file],
		Size: 4000 + w.random.Uint64N(90_000), Encoding: change.EncodingZstd, StoredSize: w.random.Uint32N(4000),
	}
	for offset := 0; offset < len(operation.SHA256); offset += 8 {
		binary.LittleEndian.PutUint64(operation.SHA256[offset:], w.random.Uint64())
	}
	if w.position++; w.position > fileCount && w.position%*benchmarkConflictPeriod == 0 {
		operation.BaseVersion++
	} else {
		w.versions[file] = uint64(w.position)
	}
	w.header.Operations, w.header.UnixMilliseconds = append(w.header.Operations[:0], operation), 1_800_000_000_000+uint64(w.position/20)
	log := 1 + w.random.Uint32N(benchmarkAgentCount)
	w.sequences[log]++
	*next = ordering.Change{Log: log, Segment: uint64(log), Shard: log % 100, Sequence: w.sequences[log], Header: codec.Append(next.Header[:0], &w.header)}
	if next.Sequence == 1 {
		next.Agent = fmt.Sprint("agent-", log)
	}
}

func appendWorkload(b *testing.B, x *Index, state *rule.Resolver) (maxQueueBytes int) {
	source := workload{random: rand.New(rand.NewPCG(1, 2)), versions: make([]uint64, *benchmarkFileCount), header: change.Header{Message: "Apply the automated edit"}}
	var changes [16]ordering.Change
	var parsed [len(changes)]rule.Parsed
	for source.position < b.N {
		for offset := range changes {
			source.generateChange(&changes[offset])
			parsed[offset].Parse(changes[offset].Header, changes[offset].Sequence)
		}
		for offset := range changes {
			state.Prefetch(&parsed[offset])
		}
		for offset := range changes {
			next := &changes[offset]
			x.Append(next, state.Resolve(next.Log, next.Agent, next.Sequence, &parsed[offset]))
		}
		if source.position%256 == 0 {
			x.Publish()
			maxQueueBytes = max(maxQueueBytes, x.GetQueueBytes())
			require.NoError(b, x.WaitForCapacity(b.Context()))
		}
	}
	x.Publish()
	require.NoError(b, x.committed.Wait(b.Context(), uint64(b.N)))
	return maxQueueBytes
}

// BenchmarkHistory resolves and indexes b.N changes, and then times the queries
// and a restart. Run it with -benchtime=12000000x. The CPU time includes the generator's.
func BenchmarkHistory(b *testing.B) {
	if b.N < *benchmarkFileCount {
		return
	}
	options := Options{FS: vfs.Default, Directory: cmp.Or(*benchmarkDirectory, b.TempDir()), Logger: slog.Default(), EpochLength: *benchmarkEpochLength}
	x, restored, stop := startIndex(b, options)
	cpuStart := cputime.GetProcessTime()
	maxQueueBytes := appendWorkload(b, x, restored.Resolver)
	b.StopTimer()
	require.NoError(b, x.database.Flush())
	time.Sleep(3 * time.Second) // for the compactions and the snapshot in progress
	metrics := x.database.Metrics()
	total := metrics.Total()
	b.ReportMetric(float64(cputime.GetProcessTime()-cpuStart)/float64(b.N), "cpu-ns/op")
	b.ReportMetric(float64(total.TablesSize+int64(metrics.BlobFiles.LiveSize))/float64(b.N), "disk-B/op")
	b.ReportMetric(total.WriteAmp(), "write-amplification")
	b.ReportMetric(float64(maxQueueBytes>>20), "queue-MiB")
	measureQueries(b, x, uint64(b.N))
	stop()
	start := time.Now()
	_, restored, _ = startIndex(b, options)
	b.ReportMetric(time.Since(start).Seconds(), "restart-s")
	runtime.KeepAlive(restored)
}

func reportPercentile(b *testing.B, name string, runCount, percentile int, run func()) {
	durations := make([]time.Duration, runCount)
	for index := range durations {
		start := time.Now()
		run()
		durations[index] = time.Since(start)
	}
	slices.Sort(durations)
	b.ReportMetric(durations[(runCount-1)*percentile/100].Seconds()*1000, name)
}

func measureQueries(b *testing.B, x *Index, last uint64) {
	ctx, random := context.Background(), rand.New(rand.NewPCG(3, 4))
	choosePosition := func() uint64 { return last - random.Uint64N(last-uint64(*benchmarkFileCount)+1) }
	readHistory := func(query protocol.HistoryQuery) {
		for query.From <= query.To {
			page, err := x.ListHistory(ctx, query)
			require.NoError(b, err)
			query.From = page.Next
		}
	}
	reportPercentile(b, "point-p99-ms", 2000, 99, func() {
		entries, err := x.GetEntries(ctx, choosePosition(), []string{formatBenchmarkPath(random.IntN(*benchmarkFileCount))})
		require.NoError(b, err)
		require.NotNil(b, entries[0])
	})
	reportPercentile(b, "list-max-ms", 10, 100, func() {
		request := protocol.ListRequest{Position: choosePosition(), Prefix: "project0"}
		require.Len(b, collectEntries(b, x, request), filesPerProject)
	})
	reportPercentile(b, "diff100-max-ms", 10, 100, func() {
		to := choosePosition()
		require.NotEmpty(b, collectDifferences(b, x, protocol.DiffRequest{From: to - 100, To: to}))
	})
	reportPercentile(b, "path-history-ms", 5, 50, func() {
		readHistory(protocol.HistoryQuery{From: 1, To: last, Filter: protocol.Filter{Path: formatBenchmarkPath(random.IntN(*benchmarkFileCount))}})
	})
	reportPercentile(b, "agent-history-ms", 3, 50, func() {
		readHistory(protocol.HistoryQuery{From: 1, To: last, Filter: protocol.Filter{Agent: fmt.Sprint("agent-", 1+random.IntN(benchmarkAgentCount))}})
	})
	reportPercentile(b, "old-outcomes-ms", 5, 50, func() {
		var cursors []protocol.LogCursor
		for log := uint32(1); log <= benchmarkAgentCount; log++ {
			cursors = append(cursors, protocol.LogCursor{Log: log, Next: x.getLastSequence(log) - 24})
		}
		for len(cursors) > 0 {
			var err error
			_, cursors, err = x.ListOutcomes(ctx, cursors)
			require.NoError(b, err)
		}
	})
	reportPercentile(b, "scan100k-ms", 3, 50, func() {
		to := choosePosition()
		readHistory(protocol.HistoryQuery{From: to - min(to, 100_000) + 1, To: to})
	})
}

// BenchmarkSnapshotCycle restarts the index that BenchmarkHistory left in -directory, and
// reads it just after its last snapshot and at its head. Run it with -benchtime=1x.
func BenchmarkSnapshotCycle(b *testing.B) {
	if *benchmarkDirectory == "" {
		b.Skip("-directory is not set")
	}
	options := Options{FS: vfs.Default, Directory: *benchmarkDirectory, Logger: slog.Default()}
	reportPercentile(b, "restart-ms", 3, 50, func() {
		_, _, stop := startIndex(b, options)
		stop()
	})
	x, restored, _ := startIndex(b, options)
	defer runtime.KeepAlive(restored) // as in an indexer, the live files set the interval between garbage collections
	b.Logf("snapshots %v, %d level-0 sublevels", x.getSnapshots(), x.database.Metrics().Levels[0].Sublevels)
	random := rand.New(rand.NewPCG(3, 4))
	measureReads := func(name string, position uint64) {
		const listCount = 15
		cpuStart := cputime.GetProcessTime()
		reportPercentile(b, name+"-list-ms", listCount, 50, func() {
			prefix := fmt.Sprint("project", random.IntN(*benchmarkFileCount/filesPerProject))
			require.Len(b, collectEntries(b, x, protocol.ListRequest{Position: position, Prefix: prefix}), filesPerProject)
		})
		b.ReportMetric((cputime.GetProcessTime()-cpuStart).Seconds()*1000/listCount, name+"-list-cpu-ms")
		reportPercentile(b, name+"-point-p99-ms", 2000, 99, func() {
			_, err := x.GetEntries(b.Context(), position, []string{formatBenchmarkPath(random.IntN(*benchmarkFileCount))})
			require.NoError(b, err)
		})
	}
	measureReads("snapshot", x.getEpochBase(findSnapshot(x.getSnapshots(), lastEpoch).epoch)+1)
	measureReads("head", x.GetHead().Position)
}

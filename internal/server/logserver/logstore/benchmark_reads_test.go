package logstore

import (
	"cmp"
	"flag"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
)

var (
	historyDirectory   = flag.String("directory", "", "where BenchmarkScatteredReads keeps its store; it is filled if it does not exist")
	historyIsCold      = flag.Bool("cold", false, "BenchmarkScatteredReads first evicts the log files from the page cache")
	historyTreeSize    = flag.Uint64("tree", 0, "if not 0, BenchmarkScatteredReads repeats reads of this many records")
	historyRecordCount = flag.Int("records", 3_000_000, "the number of records in BenchmarkScatteredReads")
)

const (
	historySegmentCount = 1333
	historyBodyLength   = 190
)

// readScatteredBatch reads random records in key order, as a log server does for one request.
func (s benchmarkStore) readScatteredBatch(b *testing.B, count int) {
	locators := make([]change.Locator, count)
	for index := range locators {
		record := uint64(rand.IntN(*historyRecordCount))
		if *historyTreeSize > 0 {
			record = record % *historyTreeSize * (uint64(*historyRecordCount) / *historyTreeSize)
		}
		locators[index] = change.Locator{Segment: record%historySegmentCount + 1, Sequence: record/historySegmentCount + 1}
	}
	slices.SortFunc(locators, func(left, right change.Locator) int {
		return cmp.Or(cmp.Compare(left.Segment, right.Segment), cmp.Compare(left.Sequence, right.Sequence))
	})
	reader, prefetchedCount := s.NewReader(), 0
	defer reader.Close()
	for index, locator := range locators {
		locator.Length = historyBodyLength
		if _, err := reader.ReadBody(locator); err != nil {
			b.Fatal(err)
		}
		if prefetchedCount--; prefetchedCount < 0 {
			prefetchedCount = reader.PrefetchIfCold(locators[index+1:])
		}
	}
}

func (s benchmarkStore) evictLogFiles(b *testing.B) {
	for _, path := range listPaths(b, vfs.Default, s.getLogDirectory(), ".log") {
		file, err := vfs.Default.Open(path)
		require.NoError(b, err)
		dropCachedPages(file)
		require.NoError(b, file.Close())
	}
}

// BenchmarkScatteredReads reads records from the whole of a history. Run it with -benchtime=1x.
func BenchmarkScatteredReads(b *testing.B) {
	if *historyDirectory == "" {
		b.Skip("-directory is not set")
	}
	if os.Mkdir(*historyDirectory, 0o700) == nil {
		store := startBenchmarkStore(b, *historyDirectory)
		store.appendRecords(*historyRecordCount, historySegmentCount, historyBodyLength)
		require.NoError(b, store.stop())
	}
	store := startBenchmarkStore(b, *historyDirectory)
	measureReads := func(name string, batchCount int) {
		const batchSize, pointCount = 170, 1000
		start := time.Now()
		for range batchCount {
			store.readScatteredBatch(b, batchSize)
		}
		b.ReportMetric(time.Since(start).Seconds()*1e6/float64(batchCount*batchSize), name+"-us/record")
		durations := make([]time.Duration, pointCount)
		for index := range durations {
			start = time.Now()
			store.readScatteredBatch(b, 1)
			durations[index] = time.Since(start)
		}
		slices.Sort(durations)
		b.ReportMetric(durations[pointCount*99/100].Seconds()*1e6, name+"-point-p99-us")
	}
	if *historyIsCold {
		store.evictLogFiles(b)
		measureReads("cold", 100)
	} else {
		measureReads("warm", 600)
	}
}

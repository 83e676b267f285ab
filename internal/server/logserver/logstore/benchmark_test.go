package logstore

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// batchSignals is a Listener that gives the size of each batch, by size class.
type batchSignals struct{ small, large chan int }

func (b batchSignals) HandleDamage(protocol.SegmentRange) {}
func (b batchSignals) HandleIndexRebuild()                {}

func (b batchSignals) HandleBatch(batch Batch) {
	if IsLarge(&batch.Entries[0].Record) {
		b.large <- len(batch.Entries)
	} else {
		b.small <- len(batch.Entries)
	}
}

type benchmarkStore struct {
	*testStore
	signals batchSignals
}

func startBenchmarkStore(b *testing.B, directory string) benchmarkStore {
	signals := batchSignals{make(chan int, 1024), make(chan int, 1024)}
	return benchmarkStore{startStore(b, Options{FS: vfs.Default, Directory: directory, Listener: signals}), signals}
}

// appendRecords appends recordCount records, round robin over segmentCount segments.
func (s benchmarkStore) appendRecords(recordCount, segmentCount, bodyLength int) {
	const maxInFlight = 1000
	entry, inFlight := makeEntry(1, 1, bodyLength), 0
	for index := range recordCount {
		entry.Segment, entry.Record.Sequence = uint64(index%segmentCount+1), uint64(index/segmentCount+1)
		s.Append(entry)
		for inFlight++; inFlight >= maxInFlight || inFlight > 0 && index == recordCount-1; {
			inFlight -= <-s.signals.small
		}
	}
}

// BenchmarkStore needs a count, such as -benchtime 1000000x.
func BenchmarkStore(b *testing.B) {
	for _, segmentCount := range []int{4000, 40_000} {
		directory, recordCount := "", 0
		root := b.TempDir()
		b.Run(fmt.Sprintf("append/segments=%d", segmentCount), func(b *testing.B) {
			directory, recordCount = fmt.Sprintf("%s/%d", root, b.N), b.N
			store := startBenchmarkStore(b, directory)
			b.SetBytes(1300)
			store.appendRecords(b.N, segmentCount, 1230)
			b.StopTimer()
			require.NoError(b, store.stop())
		})
		b.Run(fmt.Sprintf("read/segments=%d", segmentCount), func(b *testing.B) {
			store := startBenchmarkStore(b, directory)
			b.ReportMetric(float64(store.index.db.Metrics().Total().TablesSize)/float64(recordCount), "index-bytes/record")
			for done := 0; done < b.N; done += 200 {
				reader := store.NewReader()
				for range 200 {
					index := rand.IntN(recordCount)
					if _, err := reader.ReadBody(change.Locator{
						Segment: uint64(index%segmentCount + 1), Sequence: uint64(index/segmentCount + 1), Length: 1230,
					}); err != nil {
						b.Fatal(err)
					}
				}
				reader.Close()
			}
		})
	}
}

// BenchmarkSmallRecordsBesideLargeOnes measures flushes of small records while b.N records of 256 MiB are stored.
func BenchmarkSmallRecordsBesideLargeOnes(b *testing.B) {
	store := startBenchmarkStore(b, b.TempDir())
	large, small := makeEntry(1, 1, 256<<20), makeEntry(2, 1, 1230)
	var latencies []time.Duration
	for b.Loop() {
		store.Append(large)
		for store.pendingCount.Load() > 0 {
			start := time.Now()
			store.Append(small)
			<-store.signals.small
			latencies = append(latencies, time.Since(start))
			time.Sleep(time.Millisecond)
		}
	}
	slices.Sort(latencies)
	for name, fraction := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
		b.ReportMetric(latencies[int(fraction*float64(len(latencies)-1))].Seconds()*1000, name)
	}
}

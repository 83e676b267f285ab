package logtable

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/agents"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
)

func createFile() (File, error) { return vfs.NewMem().Create("logs", vfs.WriteCategoryUnspecified) }

func copyTable(t *testing.T, source *Table) *Table {
	view, err := source.TakeView()
	require.NoError(t, err)
	var parts [][]byte
	require.NoError(t, view.Pages.Export(func(part []byte) error {
		parts = append(parts, part)
		return nil
	}))
	copied := new(Table)
	copied.pages, err = ImportPages(func() (part []byte, _ error) {
		part, parts = parts[0], parts[1:]
		return part, nil
	}, createFile)
	require.NoError(t, err)
	for _, entry := range view.ListResidentLogs() {
		copied.Put(entry.ID, entry.Log)
	}
	return copied
}

func TestTableAgreesWithAMapInBoundedMemoryAndDisk(t *testing.T) {
	const generationLength = 20
	random, table, model := rand.New(rand.NewPCG(1, 0)), new(Table), map[protocol.LogID]Log{}
	for position := range uint64(10_000) {
		id := random.Uint32N(1+uint32(position)/10) * 3
		require.Equal(t, model[id], table.Get(id))
		if random.IntN(2) == 0 {
			model[id] = Log{fmt.Sprint("agent-", id), model[id].Sequence + 1, position + 1, random.IntN(2) == 0, agents.Activity{ByteCount: 1}}
			table.Put(id, model[id])
		}
		if position%1000 == 999 {
			table = copyTable(t, table)
		}
		require.NoError(t, table.Evict(generationLength, createFile))
		require.LessOrEqual(t, len(table.current)+len(table.previous), 3*generationLength)
		liveBytes, end := table.pages.MeasureFile()
		require.LessOrEqual(t, end, 3*liveBytes)
	}
	require.NoError(t, table.GetError())
}

func TestConcurrentLoadsNeverRestoreAnOlderState(t *testing.T) {
	const logCount, roundCount = 3, 1000
	table, done := new(Table), make(chan struct{})
	var group sync.WaitGroup
	for range 2 {
		group.Go(func() {
			for {
				select {
				case <-done:
					return
				default:
					table.Load(slices.Values([]protocol.LogID{0, 1, 2}))
				}
			}
		})
	}
	for index := range uint64(logCount * roundCount) {
		id, sequence := protocol.LogID(index%logCount), index/logCount+1
		table.CheckNext(id, sequence)
		table.Put(id, Log{Sequence: sequence})
		require.NoError(t, table.Evict(0, createFile))
	}
	close(done)
	group.Wait()
	require.NoError(t, table.GetError())
}

func TestSequenceThatDoesNotContinueItsLogFailsTheTable(t *testing.T) {
	table := new(Table)
	table.CheckNext(1, 2)
	require.ErrorIs(t, table.GetError(), codec.ErrMalformed)
	_, err := table.TakeView()
	require.ErrorContains(t, err, "expected 1")
}

// BenchmarkGet reads idle logs at random, from the page cache.
func BenchmarkGet(b *testing.B) {
	const logCount = 1 << 20
	table, path := new(Table), b.TempDir()+"/logs"
	for id := range protocol.LogID(logCount) {
		table.Put(id, Log{fmt.Sprintf("agent-%016x", id), 30, 30 * uint64(id), true, agents.Activity{}})
	}
	for range 2 {
		require.NoError(b, table.Evict(0, func() (File, error) { return vfs.Default.Create(path, vfs.WriteCategoryUnspecified) }))
	}
	for b.Loop() {
		table.Get(rand.Uint32N(logCount))
		clear(table.current)
	}
	liveBytes, _ := table.pages.MeasureFile()
	b.ReportMetric(float64(liveBytes)/logCount, "bytes/log")
}

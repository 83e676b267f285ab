package slotstore

import (
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

var (
	scanFileCount  = flag.Int("scan-files", 2_000_000, "files of BenchmarkScans")
	scanEditCount  = flag.Int("scan-edits", 2_300_000, "edits of BenchmarkScans, each of one random file")
	scanGroupCount = flag.Int("scan-groups", 1, "stores among which BenchmarkScans divides the slots")
)

// flushPositionCount positions take one flushInterval at 20,000 saves/s.
const flushPositionCount = 600_000

// scanCluster has the rows of a large tree, without content, in one store for each group.
type scanCluster struct {
	stores []*Store
	head   uint64
}

func formatScanPath(file int) string {
	return fmt.Sprintf("bench/module%05d/component%03d/package%03d/file%08d.go", file/50_000, file/1000%50, file/10%100, file)
}

// appendPuts appends positionCount changes, each of fileCount files.
func (c *scanCluster) appendPuts(b *testing.B, positionCount, fileCount int, selectFile func() int) {
	after := makeHead(c.head)
	var rows []protocol.SlotRow
	for range positionCount {
		c.head++
		for range fileCount {
			file := selectFile()
			row := protocol.SlotRow{Kind: protocol.PutRow, Key: formatScanPath(file), Position: c.head, Status: change.StatusApplied, Size: 1024}
			row.SHA256, row.Mode = sha256.Sum256(binary.AppendUvarint([]byte(row.Key), c.head)), change.ModeFile
			if rows = append(rows, row); fileCount > 1 && file%10 == 0 {
				rows = append(rows, protocol.SlotRow{Kind: protocol.CreateDirectoryRow, Key: path.Dir(row.Key), Position: c.head})
			}
		}
		agent := fmt.Sprintf("agent%d", c.head%50_000)
		rows = append(rows, protocol.SlotRow{Kind: protocol.ReceiptRow, Key: agent, Position: c.head, Status: change.StatusApplied})
	}
	for _, store := range c.stores {
		require.Equal(b, store.GetSlots(), store.Append(store.GetSlots(), after, makeHead(c.head), rows))
	}
}

func (c *scanCluster) flushStores(b *testing.B) {
	for _, store := range c.stores {
		pacer := newPacer(b.Context(), nil)
		for _, p := range store.listPartitions() {
			require.NoError(b, store.flushPartition(pacer, p))
		}
		require.NoError(b, store.compactPartitions(pacer))
	}
}

func newScanCluster(b *testing.B) *scanCluster {
	c := new(scanCluster)
	for group := range *scanGroupCount {
		store, err := Open(Options{FS: vfs.Default, Directory: b.TempDir(), Logger: slog.New(slog.DiscardHandler)})
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, store.Close()) })
		for slot := range cluster.NewSlotRange(group*cluster.SlotCount / *scanGroupCount, (group+1)*cluster.SlotCount / *scanGroupCount).All() {
			store.Create(slot)
		}
		c.stores = append(c.stores, store)
	}
	for file := 0; file < *scanFileCount; {
		if c.appendPuts(b, 4, 250, func() int { file++; return file - 1 }); file%flushPositionCount == 0 {
			c.flushStores(b)
		}
	}
	c.flushStores(b)
	for editCount := 0; editCount < *scanEditCount; editCount += 100 {
		if c.appendEdits(b, 100); (editCount+100)%flushPositionCount == 0 {
			c.flushStores(b)
		}
	}
	return c
}

func (c *scanCluster) appendEdits(b *testing.B, count int) {
	c.appendPuts(b, count, 1, func() int { return rand.IntN(*scanFileCount) })
}

// measureScans runs scan on every store. Edits arrive between the scans, and are not timed.
func (c *scanCluster) measureScans(b *testing.B, newScan func() func(*Store) int) {
	resultCount := 0
	for b.Loop() {
		b.StopTimer()
		c.appendEdits(b, 20)
		scan := newScan()
		b.StartTimer()
		for _, store := range c.stores {
			resultCount += scan(store)
		}
	}
	b.ReportMetric(float64(resultCount)/float64(b.N), "results/op")
}

// BenchmarkScans measures diffs over 1,000 positions and listings of 10 files, on all groups together.
func BenchmarkScans(b *testing.B) {
	c := newScanCluster(b)
	var rowBytes uint64
	for _, store := range c.stores {
		rowBytes += store.GetStatistics().RowBytes
	}
	b.Logf("%d MB of rows", rowBytes/1e6)
	newDiff := func(from, to uint64, prefix string) func(*Store) int {
		return func(store *Store) (count int) {
			for request := (protocol.ReadDifferences{Slots: store.GetSlots(), From: from, To: to, Prefix: prefix}); ; {
				page, err := store.ReadDifferences(b.Context(), &request)
				require.NoError(b, err)
				if count, request.After = count+len(page.Differences), page.After; page.After == "" {
					return count
				}
			}
		}
	}
	newListing := func(directory string, onlyChildren bool) func(*Store) int {
		return func(store *Store) int {
			request := protocol.ReadTree{Slots: store.GetSlots(), Position: c.head, Prefix: directory, OnlyChildren: onlyChildren}
			page, _, err := store.ReadTree(b.Context(), &request)
			require.NoError(b, err)
			return len(page.Files) + len(page.Directories)
		}
	}
	drawDirectory := func() string { return path.Dir(formatScanPath(rand.IntN(*scanFileCount))) }
	for _, kind := range []struct {
		name    string
		newScan func() func(*Store) int
	}{
		{"DiffAtHead", func() func(*Store) int { return newDiff(c.head-1000, c.head, "") }},
		{"DiffInThePast", func() func(*Store) int {
			to := c.head - rand.Uint64N(uint64(*scanEditCount-1000))
			return newDiff(to-1000, to, "")
		}},
		{"DiffOfAComponent", func() func(*Store) int { return newDiff(c.head-100_000, c.head, path.Dir(drawDirectory())) }},
		{"ListFiles", func() func(*Store) int { return newListing(drawDirectory(), true) }},
		{"ListSubtree", func() func(*Store) int { return newListing(drawDirectory(), false) }},
		{"ListDirectories", func() func(*Store) int { return newListing(path.Dir(drawDirectory()), true) }},
	} {
		b.Run(kind.name, func(b *testing.B) { c.measureScans(b, kind.newScan) })
	}
}

package slotstore

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/disktest"
)

// writeEqualSizeTables writes one table for each of a series of files, until two have the same size.
// It returns the last file's path, and the paths of its table and of the other one.
func (h *harness) writeEqualSizeTables() (filePath string, tablePaths [2]string) {
	pathsBySize := map[uint64]string{}
	for index := 0; ; index++ {
		filePath = fmt.Sprint("file-", index)
		slots := cluster.NewSlotSet(cluster.GetPathSlot(filePath))
		row := protocol.SlotRow{Kind: protocol.PutRow, Key: filePath, Position: 1, Status: change.StatusApplied, Log: 1, Sequence: 1}
		require.Equal(h.t, slots, h.store.Append(slots, change.Head{}, makeHead(1), []protocol.SlotRow{row}))
		require.NoError(h.t, h.flushSlots(slots))
		table := h.store.partitionsBySlot[slots.GetFirst()].tables.tables[0]
		if tablePaths = [2]string{h.store.files.getTablePath(table.Number), pathsBySize[table.Size]}; tablePaths[1] != "" {
			return filePath, tablePaths
		}
		pathsBySize[table.Size] = tablePaths[0]
	}
}

func TestReplacedTableOfEqualSizeIsDamage(t *testing.T) {
	t.Parallel()
	for _, isRunning := range []bool{false, true} {
		h := newHarness(t, generateModel(1, 20))
		filePath, tablePaths := h.writeEqualSizeTables()
		readFile := func() error {
			_, _, err := h.store.ReadFiles(t.Context(), 1, []protocol.FileQuery{{Path: filePath}}, false)
			return err
		}
		require.NoError(t, readFile())
		other, err := h.disk.memory.UnsafeGetFileDataBuffer(tablePaths[1])
		require.NoError(t, err)
		h.modifyFile(tablePaths[0], func([]byte) []byte { return other })
		if isRunning {
			h.store.checkPartitionFiles(t.Context(), cluster.GetPathSlot(filePath))
		} else {
			h.close()
			h.open()
		}
		require.ErrorIs(t, readFile(), apierror.Unavailable)
		require.Equal(t, cluster.NewSlotSet(cluster.GetPathSlot(filePath)), h.store.GetDamagedSlots())
	}
}

func TestIdleTablesOfOldPositionsReleaseTheirFilters(t *testing.T) {
	t.Parallel()
	h := newHarness(t, generateModel(1, 3000))
	h.close()
	h.limits.openTableCount = 10_000
	h.open()
	h.writeHistory(100)
	h.checkManyQueries()
	countOpenTables := func() int {
		return len(slices.DeleteFunc(h.listTables(), func(table *table) bool { return table.reader.Load() == nil }))
	}
	openCount := countOpenTables()
	for range maxIdleCheckCount {
		require.Equal(t, openCount, countOpenTables())
		for _, p := range h.store.listPartitions() {
			h.store.checkPartitionFiles(t.Context(), h.getPartitionSlots(p).GetFirst())
		}
	}
	require.Less(t, countOpenTables(), openCount/2)
	h.checkManyQueries()
}

func TestRebuildReusesNoTableName(t *testing.T) {
	t.Parallel()
	_, firstPaths := newHarness(t, generateModel(1, 20)).writeEqualSizeTables()
	_, secondPaths := newHarness(t, generateModel(1, 20)).writeEqualSizeTables()
	require.NotContains(t, firstPaths, secondPaths[0])
}

func TestUnreadableManifestDeletesSlots(t *testing.T) {
	t.Parallel()
	h := newHarness(t, generateModel(6, 100))
	h.writeHistory(50)
	h.close()
	h.disk.FS = disktest.FailReads(h.disk.FS, syscall.EIO, func(path string, _ int64) bool { return strings.HasSuffix(path, manifestName) })
	require.Zero(t, h.open())
	h.writeHistory(50)
	h.checkManyQueries()
}

func TestDirectoryThatIsDeletedWhileOpenIsDamage(t *testing.T) {
	t.Parallel()
	h := newHarness(t, generateModel(1, 20))
	h.writeEqualSizeTables()
	tableCount := len(h.listTables())
	require.NoError(t, h.disk.RemoveAll(testDirectory))
	stop := startStore(t, h.store)
	waitUntil(t, func() bool { return h.store.GetDamagedSlots().Len() == tableCount })
	stop()
	require.NoError(t, h.store.commitManifest())
}

func TestFailingFlushIsAProblemWhileItLasts(t *testing.T) {
	t.Parallel()
	h := newHarness(t, generateModel(1, 20))
	h.disk.failWrite.Store(new(func() error { return syscall.EACCES }))
	defer startStore(t, h.store)()
	waitUntil(t, func() bool { return h.store.DescribeProblem() == "it cannot write its slots: permission denied" })
	h.disk.failWrite.Store(nil)
	waitUntil(t, func() bool { return h.store.DescribeProblem() == "" })
}

func TestManifestWithACorruptInodeIsReplaced(t *testing.T) {
	t.Parallel()
	h := newHarness(t, generateModel(6, 100))
	h.writeHistory(50)
	h.close()
	h.disk.FS = disktest.CorruptInode(h.disk.FS, h.disk.PathJoin(testDirectory, manifestName))
	require.Zero(t, h.open())
	require.NoError(t, h.store.commitManifest())
	h.writeHistory(50)
	h.checkManyQueries()
}

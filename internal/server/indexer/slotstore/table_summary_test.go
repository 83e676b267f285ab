package slotstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// newLargeLayerHarness has layers of 700 positions, and 400 more positions in memory.
func newLargeLayerHarness(t *testing.T) *harness {
	h := newHarness(t, generateModel(1, 2500))
	h.store.limits.layerBytes, h.store.limits.pageDuration = 1<<20, time.Hour
	for range 3 {
		h.appendThrough(h.head+700, 0)
		require.NoError(t, h.flushSlots(h.slots))
	}
	h.appendThrough(h.model.position, 0)
	return h
}

func TestShortDifferencesAgreeWithModel(t *testing.T) {
	h := newLargeLayerHarness(t)
	checkRanges := func() {
		for from := uint64(0); from < h.head; from += 23 {
			request := protocol.ReadDifferences{Slots: h.selectSlots(), From: from, To: min(from+1+h.random.Uint64N(40), h.head)}
			request.Prefix = selectElement(h.random, testDirectories)
			require.NoError(t, h.checkDifferenceRequest(request))
			request.Prefix = ""
			require.NoError(t, h.checkDifferenceRequest(request))
			require.NoError(t, h.checkTree())
		}
	}
	checkRanges()
	// Earlier releases wrote no summary.
	for _, table := range h.listTables() {
		table.reader.Store(&tableReader{Reader: mustLoadReader(t, h, table).Reader, filter: mustLoadReader(t, h, table).filter})
	}
	checkRanges()
}

func mustLoadReader(t *testing.T, h *harness, table *table) *tableReader {
	q := h.store.newQuery(t.Context())
	defer q.close()
	reader, err := table.loadReader(q)
	require.NoError(t, err)
	return reader
}

func TestScansSkipWhatTheyDoNotNeed(t *testing.T) {
	h := newLargeLayerHarness(t)
	q := h.store.newQuery(t.Context())
	defer q.close()
	require.NoError(t, q.acquireSlots(h.slots, h.head))
	countRecords := func(positions positionRange) (count int) {
		for _, set := range q.sets {
			for _, layer := range set.listLayers(positions.First, positions.Through) {
				for _, part := range q.newScan(fileSpace, "", "").selectWrites(layer, positions) {
					cursor := part.openCursor(q)
					for found := cursor.seek([]byte{fileSpace}, 0); found != nil; found = cursor.next() {
						count++
					}
					cursor.close()
				}
			}
		}
		return count
	}
	for _, first := range []uint64{1001, 2301} {
		require.Positive(t, countRecords(positionRange{first, first + 9}))
		require.Less(t, 4*countRecords(positionRange{first, first + 9}), countRecords(positionRange{first - 200, first + 199}))
	}
	absent := q.newScan(fileSpace, "a/absent", "")
	for _, set := range q.sets {
		absent.addDirectory(set, positionRange{1, h.head}, set.layers, true)
	}
	require.Less(t, len(q.scanCursors), len(q.sets)/2, "of four sources in each partition")
}

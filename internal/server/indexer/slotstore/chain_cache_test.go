package slotstore

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/content"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/testutil/mutationtest"
)

// requireCurrentContent reads file at the head, and returns its parts.
func (h *harness) requireCurrentContent(file *fileWriter) []content.Part {
	stored, missing := h.readFile(h.head, protocol.FileQuery{Path: file.path})
	require.Empty(h.t, missing)
	data, err := content.DecodeParts(&stored.Entry, nil, stored.Parts)
	require.NoError(h.t, err)
	require.Equal(h.t, file.data, data)
	return stored.Parts
}

func (h *harness) countContentCursors() (count uint32) {
	for _, table := range h.listTables() {
		if table.Kind.isContent() {
			count += table.cursorCount.Load()
		}
	}
	return count
}

func TestCachedChainIsReadWithoutTables(t *testing.T) {
	t.Parallel()
	h, file := newHarness(t, newModel(1)), &fileWriter{path: "f"}
	for range 5 {
		h.editFile(file)
		require.NoError(t, h.flushSlots(h.slots))
	}
	h.requireCurrentContent(file)
	require.EqualValues(t, 5, h.countContentCursors())
	for range 5 {
		h.editFile(file)
		// A read of only the new delta extends the chain too.
		stored, _ := h.readFile(h.head, protocol.FileQuery{Path: "f", CachedVersion: h.head - 1})
		require.True(t, stored.UsesCached && len(stored.Parts) == 1)
		require.NoError(t, h.flushSlots(h.slots))
		require.Len(t, h.requireCurrentContent(file), int(h.head))
	}
	stored, _ := h.readFile(3, protocol.FileQuery{Path: "f"})
	require.Len(t, stored.Parts, 3)
	require.EqualValues(t, 5, h.countContentCursors())
}

func TestCachedChainHidesNoWholeCopy(t *testing.T) {
	t.Parallel()
	h, file := newHarness(t, newModel(1)), &fileWriter{path: "f"}
	for range 200 {
		h.editFile(file)
		h.requireCurrentContent(file)
		h.shortenChains()
		require.False(t, content.IsChainTooLong(h.requireCurrentContent(file)))
	}
}

func TestCachedChainOfAnotherHistoryIsIgnored(t *testing.T) {
	t.Parallel()
	h := newHarness(t, newModel(1))
	for history := range 2 {
		file := &fileWriter{path: "f"}
		for index := range 3 {
			part := h.appendEdit(file, fmt.Appendf(nil, "edit %d of history %d", index, history))
			h.store.AddContent("f", file.version, part)
		}
		h.requireCurrentContent(file)
		require.NoError(t, h.dropSlots(h.slots))
		for slot := range h.slots.All() {
			h.store.Create(slot)
		}
		h.head = 0
	}
}

func TestCachedChainFromBeforeAPurgeIsIgnored(t *testing.T) {
	t.Parallel()
	h, file := newHarness(t, newModel(1)), &fileWriter{path: "f"}
	for range 3 {
		h.editFile(file)
	}
	require.NoError(t, h.flushSlots(h.slots))
	h.requireCurrentContent(file)
	h.store.mutex.Lock()
	h.store.editTables(h.store.partitionsBySlot[cluster.GetPathSlot("f")], nil, func(next *tableSet) { next.purgedGeneration++ })
	h.store.mutex.Unlock()
	h.requireCurrentContent(file)
	require.EqualValues(t, 2, h.countContentCursors())
}

func TestChainCacheStaysWithinItsCapacity(t *testing.T) {
	t.Parallel()
	h := newHarness(t, newModel(1))
	cache := h.store.chains
	for index := range 300 {
		file := &fileWriter{path: fmt.Sprint("f", index)}
		for range 3 {
			part := h.appendEdit(file, make([]byte, 1000))
			h.store.AddContent(file.path, file.version, part)
			h.requireCurrentContent(file)
		}
	}
	byteCount := 0
	for _, chain := range cache.chains.Values() {
		byteCount += chain.byteCount
	}
	require.Equal(t, byteCount, cache.byteCount)
	require.LessOrEqual(t, byteCount, cache.capacity)
	require.Greater(t, byteCount, cache.capacity*9/10)
}

func TestChainCacheMutantsAreDetected(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("each mutant is compiled")
	}
	for test, original := range map[string]string{
		"TestCachedChainHidesNoWholeCopy":          " || content.IsChainTooLong(chain.parts)",
		"TestCachedChainOfAnotherHistoryIsIgnored": " && chain.partition == set.partition",
		"TestCachedChainFromBeforeAPurgeIsIgnored": " && chain.purgedGeneration == set.purgedGeneration",
	} {
		t.Run(test, func(t *testing.T) {
			t.Parallel()
			mutationtest.RequireFailure(t, mutationtest.Mutation{Path: "chain_cache.go", Original: original}, test, "-run", "^"+test+"$")
		})
	}
}

package slotstore

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/model/cluster"
)

func newEmptyCollectionHarness(t *testing.T) *collectionHarness {
	h := newCollectionHarness(t, 0)
	*h.model = *newModel(0)
	return h
}

// addRandomFile adds a file that no encoding compresses.
func (m *model) addRandomFile(path string, size int) *modelRow {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(m.position), byte(m.position >> 8)}).Read(data) // never fails
	return m.addPut(path, change.StatusApplied, m.addPut(path, change.StatusApplied, nil, ""), string(data))
}

// collectThroughHead returns the bytes of the tables of content that the collection, and the rewrites after it, have uploaded.
func (h *collectionHarness) collectThroughHead(tagged ...uint64) (uploadedBytes uint64) {
	h.appendThrough(h.model.position, 100)
	h.writeCheckpoint(h.head, h.slots)
	h.retention = cluster.Retention{Generation: h.retention.Generation + 1, Oldest: h.head, Tagged: tagged}
	h.views.Update(&cluster.View{Version: h.retention.Generation, Retention: h.retention})
	firstAttempt, isCounted := h.committed.Number+1, map[checkpoint.File]bool{}
	for count, laterCount := 0, 0; laterCount < 3; count++ {
		require.Less(h.t, count, 100, "the collection does not end")
		if h.writeCheckpoint(h.head, h.slots); h.committed.CollectedGeneration == h.retention.Generation {
			laterCount++
		}
		for _, entry := range h.listEntries(h.t) {
			if tableKind(entry.Kind).isContent() && entry.File.Attempt >= firstAttempt && !isCounted[entry.File] {
				uploadedBytes, isCounted[entry.File] = uploadedBytes+entry.File.Size, true
			}
		}
	}
	h.purgeStore()
	return uploadedBytes
}

func TestLaterCollectionsUploadOnlyTheLayersWithExpiredContent(t *testing.T) {
	t.Parallel()
	const fileCount, fileBytes, stepCount = 64, 16 << 10, 24
	h := newEmptyCollectionHarness(t)
	for index := range fileCount {
		h.isRetained[h.model.addRandomFile(fmt.Sprint("static", index), fileBytes)] = true
	}
	counter := h.model.addRandomFile("counter", 10)
	require.Greater(t, h.collectThroughHead(), uint64(fileCount*fileBytes))
	for step := range stepCount {
		// These paths share a layer, in which each step leaves one more file.
		for index := 0; ; index++ {
			if path := fmt.Sprint("added", step, "-", index); cluster.GetPathSlot(path) < maxArchivedSlotCount {
				h.isRetained[h.model.addRandomFile(path, 100)] = true
				break
			}
		}
		for range 2 {
			counter = h.model.addPut("counter", change.StatusApplied, counter, "1")
		}
		require.Less(t, h.collectThroughHead(), uint64(fileCount*fileBytes/4), "step %d", step)
	}
	layerCount := 0
	for _, entry := range h.listEntries(t) {
		if tableKind(entry.Kind) == contentLayer && entry.Slots.Contains(0) {
			layerCount++
		}
	}
	require.Less(t, layerCount, stepCount/2)
	h.isRetained[counter] = true
	h.reloadSlots(h.slots)
	h.checkPuts(100)
}

// The versions exceed the longest chain that a read admits.
func TestCollectionKeepsTaggedVersionsAsDeltas(t *testing.T) {
	t.Parallel()
	const versionCount, fileBytes = 600, 64 << 10
	h := newEmptyCollectionHarness(t)
	h.store.limits.layerBytes = 8 << 20
	versions := []*modelRow{h.model.addRandomFile("lock", fileBytes)}
	for index := range versionCount {
		versions = append(versions, h.model.addPut("lock", change.StatusApplied, versions[index], fmt.Sprintln("line", index)))
	}
	for _, stride := range []int{1, 2, 6} {
		var tagged []uint64
		h.isRetained = map[*modelRow]bool{versions[versionCount]: true}
		for index := 0; index < versionCount; index += stride {
			tagged, h.isRetained[versions[index]] = append(tagged, versions[index].Position), true
		}
		require.Less(t, h.collectThroughHead(tagged...), uint64(10*fileBytes), "stride %d", stride)
		h.reloadSlots(h.slots)
		h.checkPuts(100)
	}
}

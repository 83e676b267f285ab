package slotstore

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/protocol"
)

func TestOfferedContentIsDiscardedInsteadOfWaitingForAFlush(t *testing.T) {
	t.Parallel()
	h := newHarness(t, newModel(1))
	h.store.limits.memoryTableBytes, h.store.limits.maxFlushWait = 1000<<10, time.Hour
	for index := range 10 {
		file := &fileWriter{path: fmt.Sprint("f", index)}
		part := h.appendEdit(file, []byte("content"))
		part.Data = make([]byte, 100<<10)
		h.store.OfferContent(file.path, file.version, part)
		_, missing, err := h.store.ReadFiles(t.Context(), h.head, []protocol.FileQuery{{Path: file.path}}, true)
		require.NoError(t, err)
		require.Equal(t, index >= waitPercent/10, len(missing) > 0, "file %d", index)
	}
}

package index

import (
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/resolver/ordering"
	"github.com/civet-labs/cutlog/internal/server/resolver/rule"
)

func TestLargeChangesAreReadableWhileQueuedAndAfterARestart(t *testing.T) {
	options := Options{FS: vfs.NewMem(), Directory: "index", Logger: slog.New(slog.DiscardHandler)}
	x, restored, stop := startIndex(t, options)
	var heads []change.Head
	var expectedModes []change.Mode
	for index, fileCount := range []int{1, 5000, 1, 5000, 5000, 1} {
		var header change.Header
		mode := change.ModeFile + change.Mode(index%2)
		for file := range fileCount {
			header.Operations = append(header.Operations, change.Operation{Kind: change.Put, Path: fmt.Sprintf("d%d/f%d", index, file), Mode: mode, Encoding: change.EncodingRaw})
			expectedModes = append(expectedModes, mode)
		}
		next := ordering.Change{Log: 1, Agent: "agent", Sequence: uint64(index + 1), Header: codec.Append(nil, &header)}
		require.Equal(t, fileCount > 1, len(next.Header) >= minDeferredHeaderBytes)
		var parsed rule.Parsed
		parsed.Parse(next.Header, next.Sequence)
		result := restored.Resolver.Resolve(next.Log, next.Agent, next.Sequence, &parsed)
		require.Equal(t, change.StatusApplied, result.Status)
		x.Append(&next, result)
		heads = append(heads, result.Head)
	}
	checkIndex := func() {
		for _, expected := range heads {
			head, err := x.GetState(t.Context(), expected.Position)
			require.NoError(t, err)
			require.Equal(t, expected, head)
		}
		var modes []change.Mode
		for _, entry := range collectEntries(t, x, protocol.ListRequest{Position: uint64(len(heads))}) {
			modes = append(modes, entry.Mode)
		}
		require.Equal(t, expectedModes, modes)
		require.Zero(t, x.GetQueueBytes())
	}
	require.Zero(t, x.committed.Get(), "nothing was published, so the changes are still queued")
	checkIndex()
	stop()
	x, _, _ = startIndex(t, options)
	checkIndex()
}

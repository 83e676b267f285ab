package indexer_test

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

func requireRefusal[Request, Response any](f *fixture, call protocol.Call[Request, Response], request Request, expected apierror.Code) {
	f.t.Helper()
	_, _, err := transport.Call(f.ctx, f.dialer, transport.TargetRole(cluster.Indexer), call, &request)
	require.ErrorIs(f.t, err, expected)
}

func TestBadQueriesAreRefusedWithTheirCause(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.save(makeCreation("file"))
	for _, mode := range []protocol.PositionMode{protocol.AtPosition, protocol.AtLatest} {
		at := protocol.PositionSelector{Mode: mode, Position: math.MaxUint64}
		requireRefusal(f, protocol.ReadStateCall, protocol.ReadState{At: at}, apierror.PositionNotPublished)
	}
	requireRefusal(f, protocol.ReadTreeCall, protocol.ReadTree{Slots: cluster.AllSlots, Position: 2}, apierror.PositionNotPublished)
	requireRefusal(f, protocol.ReadDifferencesCall, protocol.ReadDifferences{Prefix: "a/../b"}, apierror.InvalidArgument)
	requireRefusal(f, protocol.ReadFilesCall, protocol.ReadFiles{Files: []protocol.FileQuery{{Path: "a/../b"}}}, apierror.InvalidArgument)
	for _, sequence := range []uint64{0, 2, math.MaxUint64} {
		requireRefusal(f, protocol.FindChange, protocol.ChangeQuery{Agent: "agent", Sequence: sequence}, apierror.NotFound)
	}
	malformed := protocol.OverrideGate
	for malformed.ID = protocol.ReadStateCall.ID; malformed.ID <= protocol.ReadSlotChunkCall.ID; malformed.ID++ {
		requireRefusal(f, malformed, protocol.Empty{}, apierror.InvalidArgument)
	}
	for _, malformed.ID = range []protocol.CallID{protocol.ListHistory.ID, protocol.FindChange.ID} {
		requireRefusal(f, malformed, protocol.Empty{}, apierror.InvalidArgument)
	}
	statistics, _, err := transport.Call(f.ctx, f.dialer, transport.TargetRole(cluster.Indexer), protocol.GetStatistics, &protocol.Empty{})
	require.NoError(t, err)
	require.LessOrEqual(t, statistics.Position, uint64(1))
}

func TestLargeChangeHasCompleteOutcomesAndListings(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	creations := makeBulkCreations(20_000)
	var expected []change.Conflict
	for file := range creations {
		path := fmt.Sprint("bulk/file", file)
		expected = append(expected, change.Conflict{Path: path, Reason: change.VersionMismatch, Position: 1, Agent: "agent"})
	}
	require.Equal(t, change.StatusApplied, f.save(creations...).Status)
	require.Equal(t, expected, f.save(creations...).Conflicts)
	require.Equal(t, change.StatusApplied, f.save(makeCreation("file")).Status)

	require.Len(t, collectAll(t, f.client.NewSnapshot(3).ListFiles(f.ctx, "")), len(creations)+1)
	require.Len(t, collectAll(t, f.client.NewSnapshot(3).ListDifferences(f.ctx, 0, "bulk")), len(creations))
	history := collectAll(t, f.client.ListHistory(f.ctx, client.HistoryFilter{NewestFirst: true}))
	require.Len(t, history, 3)
	require.Len(t, history[1].Operations, len(creations), "a change is delivered as one unit")
}

func TestLatestPositionNeedsNoSequencer(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.save(makeCreation("file"))
	for _, sequencer := range f.ListNodes(cluster.Sequencer) {
		sequencer.Pause()
		defer sequencer.Resume()
	}
	for _, indexer := range f.indexers {
		f.waitForFile(indexer, "file")
	}
}

func TestDirectoriesOfAnyDepthAreListed(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	var directories []string
	var creations []client.Operation
	for _, depth := range []int{1, 14, 15, 16, 17, 2000} {
		directory := fmt.Sprint(depth, strings.Repeat("/d", depth-1))
		directories = append(directories, directory)
		creations = append(creations, makeCreation(directory+"/a.b"), makeCreation(directory+"/a/x"), makeCreation(directory+"/a/y/z"))
	}
	snapshot := f.client.NewSnapshot(f.save(creations...).Position)
	for _, directory := range directories {
		var listed []string
		for _, child := range collectAll(t, snapshot.ListDirectory(f.ctx, directory)) {
			listed = append(listed, fmt.Sprintln(strings.TrimPrefix(child.Path, directory), child.IsDirectory, child.Version))
		}
		require.Equal(t, []string{"/a true 0\n", "/a.b false 1\n"}, listed)
	}
}

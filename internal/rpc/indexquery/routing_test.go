package indexquery

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/wakeup"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/calltest"
)

const pageLength = 7

// movingCluster serves paths from groups of one indexer, and redistributes the slots after every few requests.
type movingCluster struct {
	paths        []string
	initial      *cluster.View
	requestCount atomic.Uint64
	// splitCount counts the requests for a part of a group's slots that have the page size of more slots.
	splitCount atomic.Uint64
	client     *Client
}

func startMovingCluster(t *testing.T, groupCount int, paths []string) *movingCluster {
	c, nodes := &movingCluster{paths: paths}, make([]*calltest.Node, groupCount)
	for index := range nodes {
		nodes[index] = calltest.StartNode(t)
	}
	dialer := calltest.NewDialer(t, cluster.Indexer, nodes...)
	c.initial = dialer.Views.Get()
	for index, node := range nodes {
		transport.HandleCall(node.Calls, protocol.ReadTreeCall, auth.Reader,
			func(_ context.Context, request *protocol.ReadTree) (*protocol.TreePage, error) {
				return c.readTree(index, request), nil
			})
		transport.HandleCall(node.Calls, protocol.ListDirectoriesCall, auth.Reader,
			func(_ context.Context, request *protocol.ListDirectories) (*protocol.DirectoryPages, error) {
				return c.listDirectories(index, request), nil
			})
		transport.HandleCall(node.Calls, protocol.ReadFilesCall, auth.Reader,
			func(_ context.Context, request *protocol.ReadFiles) (*protocol.Files, error) {
				return c.readFiles(index, request), nil
			})
	}
	c.client = NewClient(dialer)
	return c
}

func (c *movingCluster) findRedirect(groupIndex int, slots cluster.SlotSet) protocol.SlotResponse {
	groupCount := len(c.initial.ListNodes(cluster.Indexer))
	view, moveCount := c.initial.Clone(), min(c.requestCount.Add(1)/uint64(3*groupCount+1), 5)
	view.Version, view.Groups = view.Version+1+moveCount, nil
	for index, member := range view.ListNodes(cluster.Indexer) {
		view.Groups = append(view.Groups, cluster.Group{ID: cluster.GroupID(index + 1), Members: []cluster.NodeID{member}})
	}
	for slot := range cluster.AllSlots.All() {
		view.Groups[int(slot>>moveCount)%groupCount].Slots.Add(slot)
	}
	if view.Groups[groupIndex].Slots.ContainsAll(slots) {
		view = nil
	}
	return protocol.SlotResponse{NewView: view}
}

func (c *movingCluster) readTree(groupIndex int, request *protocol.ReadTree) *protocol.TreePage {
	page := &protocol.TreePage{SlotResponse: c.findRedirect(groupIndex, request.Slots)}
	if request.MaxPageBytes > (route{slots: request.Slots}).computePageBytes() {
		c.splitCount.Add(1)
	}
	for _, path := range c.paths {
		if page.NewView == nil && page.After == "" && path > request.After && change.HasPrefix(path, request.Prefix) &&
			request.Slots.Contains(cluster.GetPathSlot(path)) {
			if page.Files = append(page.Files, protocol.StoredFile{Entry: change.Entry{Path: path}}); len(page.Files) == pageLength {
				page.After = path
			}
		}
	}
	return page
}

// readFiles gives each file the position that was read as its version. The head advances with each request.
func (c *movingCluster) readFiles(groupIndex int, request *protocol.ReadFiles) *protocol.Files {
	var slots cluster.SlotSet
	for _, query := range request.Files {
		slots.Add(cluster.GetPathSlot(query.Path))
	}
	response := &protocol.Files{SlotResponse: c.findRedirect(groupIndex, slots), Position: request.At.Position}
	if request.At.Mode == protocol.AtHead {
		response.Position = c.requestCount.Load()
	}
	for _, query := range request.Files[:min(len(request.Files), pageLength)] {
		response.Files = append(response.Files,
			protocol.StoredFile{Entry: change.Entry{Version: response.Position, Size: uint64(len(query.Path))}})
	}
	return response
}

func listPaths() (paths []string) {
	for index := range 500 {
		paths = append(paths, fmt.Sprintf("d%d/%s", index%97, strings.Repeat("f", 1+8*index)))
	}
	return slices.Sorted(slices.Values(paths))
}

func (c *movingCluster) requireCompleteScan(t *testing.T) {
	var listed []string
	for entry, err := range c.client.ListEntries(t.Context(), 1, "") {
		require.NoError(t, err)
		listed = append(listed, entry.Path)
	}
	require.Equal(t, c.paths, listed)
}

func TestScanIsCompleteAndOrderedWhileSlotsMove(t *testing.T) {
	for groupCount, isSplit := range map[int]bool{3: false, 32: true} {
		c := startMovingCluster(t, groupCount, listPaths())
		c.requireCompleteScan(t)
		require.True(t, !isSplit || c.splitCount.Load() > 0)
	}
}

func TestScanSplitsGroupsOnlyWithinTheBudget(t *testing.T) {
	for _, err := range startMovingCluster(t, 32, listPaths()).client.ListEntries(t.Context(), 1, "") {
		require.NoError(t, err)
		require.False(t, splitBudget.TryAcquire(maxSplitBytes))
		break
	}
	require.True(t, splitBudget.TryAcquire(maxSplitBytes), "an abandoned scan must release its share")
	defer splitBudget.Release(maxSplitBytes)
	c := startMovingCluster(t, 32, listPaths())
	c.requireCompleteScan(t)
	require.Zero(t, c.splitCount.Load())
}

func TestManyLongPathsAreReadAtOnePositionWhileSlotsMove(t *testing.T) {
	var queries []protocol.FileQuery
	for _, path := range listPaths() {
		queries = append(queries, protocol.FileQuery{Path: path})
	}
	client := startMovingCluster(t, 3, nil).client
	position, files, err := client.ReadFiles(t.Context(), protocol.PositionSelector{Mode: protocol.AtHead}, queries, true)
	require.NoError(t, err)
	for index, query := range queries {
		require.Equal(t, change.Entry{Path: query.Path, Version: position, Size: uint64(len(query.Path))}, files[index].Entry)
	}
}

func TestGroupsAreAskedInParallelForTheirShareOfAScan(t *testing.T) {
	const nodeCount = 16
	var requestCount wakeup.Watermark
	var lastNumber, pageBytes atomic.Uint64
	waitForAllGroups := func(ctx context.Context, round uint64) error {
		requestCount.Advance(lastNumber.Add(1))
		return requestCount.Wait(ctx, round*nodeCount)
	}
	nodes := make([]*calltest.Node, nodeCount)
	for index := range nodes {
		nodes[index] = calltest.StartNode(t)
		transport.HandleCall(nodes[index].Calls, protocol.ReadPositionsCall, auth.Reader,
			func(ctx context.Context, _ *protocol.ReadPositions) (*protocol.PositionPage, error) {
				return &protocol.PositionPage{Positions: []uint64{uint64(index + 1)}, Next: 100}, waitForAllGroups(ctx, 1)
			})
		transport.HandleCall(nodes[index].Calls, protocol.ReadTreeCall, auth.Reader,
			func(ctx context.Context, request *protocol.ReadTree) (*protocol.TreePage, error) {
				pageBytes.Store(uint64(request.MaxPageBytes))
				return &protocol.TreePage{}, waitForAllGroups(ctx, 2)
			})
	}
	dialer := calltest.NewDialer(t, cluster.Indexer, nodes...)
	view := dialer.Views.Get().Clone()
	for index, member := range view.ListNodes(cluster.Indexer) {
		slots := cluster.NewSlotRange(index*cluster.SlotCount/nodeCount, (index+1)*cluster.SlotCount/nodeCount)
		view.Groups = append(view.Groups, cluster.Group{ID: cluster.GroupID(index + 1), Members: []cluster.NodeID{member}, Slots: slots})
	}
	view.Version++
	dialer.Views.Update(view)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	page, err := NewClient(dialer).ListPositions(ctx, protocol.PositionQuery{Prefix: "d", From: 1, To: 99})
	require.NoError(t, err)
	require.Len(t, page.Positions, nodeCount)
	for _, err := range NewClient(dialer).ListEntries(ctx, 1, "") {
		require.NoError(t, err)
	}
	require.EqualValues(t, ComputeScanBytes(view), nodeCount*pageBytes.Load())
}

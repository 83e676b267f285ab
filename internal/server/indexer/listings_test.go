package indexer_test

import (
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/client"
	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/indexquery"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
)

func TestBatchOfListingsHasThePagesOfSingleOnes(t *testing.T) {
	t.Parallel()
	f := startFixture(t)
	f.save(makeCreation("small/first"), makeCreation("small/nested/file"))
	f.save(append(makeBulkCreations(2000), makeCreation("small/second"))...)
	// An indexer that lags omits the pages of position 2, so the batches go to one that has answered for it.
	newest := protocol.ReadTree{Slots: cluster.AllSlots, Position: 2, Prefix: "small", OnlyChildren: true}
	_, node, err := transport.Call(f.ctx, f.dialer, transport.TargetRole(cluster.Indexer), protocol.ReadTreeCall, &newest)
	require.NoError(t, err)
	target := transport.Target{ListNodes: func(*cluster.View) []cluster.NodeID { return []cluster.NodeID{node} }}
	request := protocol.ListDirectories{Slots: cluster.AllSlots, Queries: []protocol.DirectoryQuery{
		{Position: 1, Prefix: "small"}, {Position: 2, Prefix: "small/"}, {Position: 1, Prefix: "bulk"}, {Position: 2, Prefix: "a/../b"},
	}}
	response, _, err := transport.Call(f.ctx, f.dialer, target, protocol.ListDirectoriesCall, &request)
	require.NoError(t, err)
	for index, query := range request.Queries[:3] {
		single := protocol.ReadTree{Slots: cluster.AllSlots, Position: query.Position, Prefix: query.Prefix, OnlyChildren: true}
		expected, _, err := transport.Call(f.ctx, f.dialer, target, protocol.ReadTreeCall, &single)
		require.NoError(t, err)
		require.Len(t, expected.Files, (index+1)%3)
		require.Equal(t, expected, response.Pages[index])
	}
	require.Nil(t, response.Pages[3], "an invalid query gets no page")

	request.Queries = make([]protocol.DirectoryQuery, protocol.MaxDirectoryQueryCount)
	for index := range request.Queries {
		request.Queries[index] = protocol.DirectoryQuery{Position: 2, Prefix: "bulk"}
	}
	response, _, err = transport.Call(f.ctx, f.dialer, target, protocol.ListDirectoriesCall, &request)
	require.NoError(t, err)
	byteCount := 0
	for _, page := range response.Pages {
		if page != nil {
			byteCount += page.GetPayloadSize()
		}
	}
	require.Less(t, byteCount, 2*protocol.MaxPointBytes+1<<10)

	request.Queries[0].Position = 3
	response, _, err = transport.Call(f.ctx, f.dialer, target, protocol.ListDirectoriesCall, &request)
	require.NoError(t, err)
	require.Nil(t, response.Pages[0], "a position that the indexer lacks gets no page")
	require.NotNil(t, response.Pages[1])
	unpublished := protocol.ListDirectories{Slots: cluster.AllSlots, Queries: request.Queries[:1]}
	requireRefusal(f, protocol.ListDirectoriesCall, unpublished, apierror.PositionNotPublished)
	request.Queries = append(request.Queries, protocol.DirectoryQuery{})
	requireRefusal(f, protocol.ListDirectoriesCall, request, apierror.LimitExceeded)
}

func TestExpiredListingFailsWithoutItsBatch(t *testing.T) {
	t.Parallel()
	f := startFixture(t, "--indexers", "4", "--archive", "file://"+t.TempDir())
	expired := f.save(makeCreation("directory/first")).Position
	f.save(makeCreation("directory/second"))
	retained := f.save(makeCreation("directory/third")).Position
	_, err := f.client.CollectHistory(f.ctx, retained, client.CollectionOptions{Force: true})
	require.NoError(t, err)
	indexers := indexquery.NewClient(f.dialer)
	var listings sync.WaitGroup
	for _, position := range slices.Repeat([]uint64{expired, retained}, 20) {
		listings.Go(func() {
			childCount, lastError := 0, error(nil)
			for _, lastError = range indexers.ListDirectory(f.ctx, position, "directory") {
				childCount++
			}
			if position == expired {
				assert.ErrorIs(t, lastError, apierror.PositionExpired)
			} else if assert.NoError(t, lastError) {
				assert.Equal(t, 3, childCount)
			}
		})
	}
	listings.Wait()
}

package indexquery

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/calltest"
)

const fakeHead = 10

// listHistory serves a history of fakeHead changes, three to a page.
func listHistory(_ context.Context, request *protocol.HistoryQuery) (*protocol.HistoryPage, error) {
	if request.To > fakeHead {
		return nil, apierror.New(apierror.PositionNotPublished, "position %d", request.To)
	}
	page, step := protocol.HistoryPage{Next: min(request.From, fakeHead+1)}, uint64(1)
	if request.NewestFirst {
		page.Next, step = request.To, -step
	}
	for ; page.Next >= request.From && page.Next <= request.To && len(page.Changes) < 3 &&
		(request.Limit == 0 || len(page.Changes) < int(request.Limit)); page.Next += step {
		page.Changes = append(page.Changes, change.Published{Receipt: change.Receipt{Outcome: change.Outcome{Position: page.Next}}})
	}
	return &page, nil
}

func followHistory(ctx context.Context, request *protocol.FollowHistory) (*protocol.FollowPage, error) {
	page, err := getValue(listHistory(ctx, &protocol.HistoryQuery{From: request.From, To: fakeHead}))
	return &protocol.FollowPage{HistoryPage: page}, err
}

func collectPositions(t *testing.T, client *Client, query protocol.HistoryQuery) (positions []uint64) {
	for published, err := range client.ListHistory(t.Context(), query) {
		require.NoError(t, err)
		positions = append(positions, published.Position)
	}
	return positions
}

func TestHistoryIteratorsFollowTheCursor(t *testing.T) {
	indexer := calltest.StartNode(t)
	transport.HandleCall(indexer.Calls, protocol.ListHistory, auth.Reader, listHistory)
	transport.HandleCall(indexer.Calls, protocol.FollowHistoryCall, auth.Reader, followHistory)
	client := NewClient(calltest.NewDialer(t, cluster.Indexer, indexer))
	require.Equal(t, []uint64{1, 2, 3, 4}, collectPositions(t, client, protocol.HistoryQuery{To: 4}))
	require.Equal(t, []uint64{4, 3, 2, 1}, collectPositions(t, client, protocol.HistoryQuery{To: 4, NewestFirst: true}))
	require.Equal(t, []uint64{9, 8, 7, 6}, collectPositions(t, client, protocol.HistoryQuery{To: 9, NewestFirst: true, Limit: 4}))
	require.Empty(t, collectPositions(t, client, protocol.HistoryQuery{From: 5, To: 4}))
	_, err := client.GetChange(t.Context(), 0)
	require.ErrorIs(t, err, apierror.NotFound)
	_, err = client.GetChange(t.Context(), fakeHead+1)
	require.ErrorIs(t, err, apierror.PositionNotPublished)

	var events []uint64 // a progress marker appears as 100 plus its position
	for event, err := range client.Follow(t.Context(), 6, protocol.Filter{}) {
		require.NoError(t, err)
		if event.Change != nil {
			events = append(events, event.Change.Position)
		} else if events = append(events, 100+event.Progress); event.Progress == fakeHead {
			break
		}
	}
	require.Equal(t, []uint64{6, 7, 8, 108, 9, 10, 110}, events)
}

func TestStreamResumesExactlyOnAnotherIndexer(t *testing.T) {
	for _, fault := range []string{"pause", "crash"} {
		var requestCount atomic.Int32
		var faulty atomic.Pointer[calltest.Node] // the indexer that gets the second request fails from then on
		indexers := []*calltest.Node{calltest.StartNode(t), calltest.StartNode(t)}
		for _, indexer := range indexers {
			handle := func(ctx context.Context, request *protocol.HistoryQuery) (*protocol.HistoryPage, error) {
				if requestCount.Add(1) == 2 {
					if faulty.Store(indexer); fault == "crash" {
						indexer.Kill()
					}
				}
				if faulty.Load() == indexer {
					<-ctx.Done()
				}
				return listHistory(ctx, request)
			}
			transport.HandleCall(indexer.Calls, protocol.ListHistory, auth.Reader, handle)
		}
		client := NewClient(calltest.NewDialer(t, cluster.Indexer, indexers...))
		require.Equal(t, []uint64{1, 2, 3, 4, 5, 6, 7, 8, 9, 10}, collectPositions(t, client, protocol.HistoryQuery{To: fakeHead}), fault)
	}
}

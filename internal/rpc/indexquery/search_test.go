package indexquery

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/model/search"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/rpc/auth"
	"github.com/civet-labs/cutlog/internal/rpc/transport"
	"github.com/civet-labs/cutlog/internal/testutil/calltest"
)

func TestSearchAsksTheMemberOfASlotEvenAfterItsFailure(t *testing.T) {
	var mutex sync.Mutex
	var isFailing atomic.Bool
	askedSlots, nodes := make([]cluster.SlotSet, 3), make([]*calltest.Node, 3)
	for index := range nodes {
		nodes[index] = calltest.StartNode(t)
		transport.HandleCall(nodes[index].Calls, protocol.SearchFilesCall, auth.Reader,
			func(_ context.Context, request *protocol.SearchFiles) (*protocol.SearchPage, error) {
				if index == 0 && isFailing.Load() {
					assert.Empty(t, request.StartAfter, "a later page must go to the member that served the first")
					return nil, apierror.New(apierror.Unavailable, "the member lags")
				}
				mutex.Lock()
				defer mutex.Unlock()
				assert.True(t, protocol.GetSearchRange(request.Slots.GetFirst()).ContainsAll(request.Slots))
				askedSlots[index] = askedSlots[index].Union(request.Slots)
				if request.StartAfter == "" {
					return &protocol.SearchPage{After: "path"}, nil
				}
				return new(protocol.SearchPage), nil
			})
	}
	client := NewClient(calltest.NewDialer(t, cluster.Indexer, nodes...))
	assignGroups(client.dialer, len(nodes))
	for _, fails := range []bool{true, false} {
		isFailing.Store(fails)
		for _, err := range client.SearchFiles(t.Context(), 1, search.Query{Pattern: "text"}) {
			require.NoError(t, err)
		}
	}
	mutex.Lock()
	defer mutex.Unlock()
	for index, expected := range []cluster.SlotSet{
		cluster.NewSlotRange(0, 341), cluster.NewSlotRange(341, 682), cluster.NewSlotRange(682, cluster.SlotCount),
	} {
		require.True(t, askedSlots[index].ContainsAll(expected), "member %d", index)
		require.True(t, index == 0 || askedSlots[index] != expected, "member %d has no part of the failed member's slots", index)
	}
}

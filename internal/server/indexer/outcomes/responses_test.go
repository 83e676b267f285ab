package outcomes

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/history"
	"github.com/civet-labs/cutlog/internal/testutil/clocktest"
	"github.com/civet-labs/cutlog/internal/testutil/resolvertest"
)

// pausedResolvers returns no block until resumed is closed.
type pausedResolvers struct {
	*resolvertest.History
	resumed chan struct{}
}

func (r pausedResolvers) ReadBlocks(ctx context.Context, request *protocol.ReadBlocks) (*protocol.Blocks, error) {
	<-r.resumed
	return r.History.ReadBlocks(ctx, request)
}

func TestConcurrentQueriesGetOneResponseForEachConnection(t *testing.T) {
	source := resolvertest.NewHistory()
	source.AddBlock(1, makeCreation("file"))
	clocktest.Run(t, func(t *testing.T) {
		sent := []chan *protocol.ChangeState{make(chan *protocol.ChangeState, 100), make(chan *protocol.ChangeState, 100)}
		s := newService(source, func(to protocol.Address, message protocol.Message) bool {
			sent[to] <- message.(*protocol.ChangeState)
			return true
		})
		resolvers := pausedResolvers{source, make(chan struct{})}
		s.history = history.New(resolvers, source)
		s.Reset(0)
		s.HandleFeed(makeFeed(t, source, 0, cluster.AllSlots))
		sendQuery := func(from protocol.Address, nonce uint64) {
			s.HandleQueryChange(from, &protocol.QueryChange{Nonce: nonce, Agent: "agent-1", Sequence: 1})
			synctest.Wait()
		}
		for index := range uint64(18) {
			sendQuery(protocol.Address(index%2), index%6)
		}
		close(resolvers.resumed)
		synctest.Wait()
		for address, expectedNonces := range [][]uint64{{0, 2, 4}, {1, 3, 5}} {
			require.Len(t, sent[address], 1)
			state := <-sent[address]
			require.Equal(t, source.History[0].Outcome, state.Outcome)
			require.ElementsMatch(t, expectedNonces, append(state.OtherNonces, state.Nonce))
		}
		sendQuery(0, 2)
		require.Len(t, sent[0], 1, "the first response may have been lost")
	})
}

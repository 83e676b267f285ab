package indexer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/indexer/feed"
	"github.com/civet-labs/cutlog/internal/server/node"
	"github.com/civet-labs/cutlog/internal/testutil/clocktest"
)

// mockLeader responds to every head query with head.
type mockLeader struct {
	reader *headReader
	head   uint64
}

func (l *mockLeader) Send(to protocol.Address, message protocol.Message) bool {
	go l.reader.handleMessage(to, &protocol.HeadResponse{Nonce: message.(*protocol.QueryHead).Nonce, Position: l.head})
	return true
}

func TestHeadReadKeepsItsPositionWhileTheIndexerAdvances(t *testing.T) {
	clocktest.Run(t, func(t *testing.T) {
		leader, slots := &mockLeader{head: 25}, cluster.NewSlotSet(1)
		views := cluster.NewViewHolder(&cluster.View{Nodes: []cluster.Node{{ID: 1, Role: cluster.Sequencer}}})
		environment := &node.Environment{Views: views, Sender: leader}
		leader.reader = newHeadReader(environment)
		p := &positionWaiter{environment, &feedHost{slotWriter: new(slotWriter)}, leader.reader}
		p.feedHost.status.Store(&feed.Status{CurrentSlots: slots})
		go func() {
			for position := range uint64(26) {
				time.Sleep(lagTimeout / 20)
				p.feedHost.livePosition.Advance(position + 1)
				p.feedHost.positions[1].Advance(position)
			}
		}()
		position, err := p.resolvePosition(t.Context(), protocol.PositionSelector{Mode: protocol.AtHead}, slots)
		require.NoError(t, err)
		require.EqualValues(t, 25, position)
		_, err = p.resolvePosition(t.Context(), protocol.PositionSelector{Position: 26}, slots)
		require.ErrorIs(t, err, apierror.Unavailable, "a stalled slot must let the client move on, and never respond from older rows")
	})
}

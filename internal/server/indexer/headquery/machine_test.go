package headquery

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// recorder holds the nonce of the last query to each address.
type recorder map[protocol.Address]uint64

func (r recorder) Send(to protocol.Address, message protocol.Message) bool {
	r[to] = message.(*protocol.QueryHead).Nonce
	return true
}

func TestReadNeverJoinsTheQueryInFlight(t *testing.T) {
	nonces := recorder{}
	nodes := []cluster.Node{{ID: 1, Role: cluster.Sequencer}, {ID: 2, Role: cluster.Sequencer}, {ID: 3, Role: cluster.Indexer}}
	m := New(nonces, cluster.NewViewHolder(&cluster.View{Nodes: nodes}), rand.New(rand.NewPCG(1, 1)))
	firstRound, secondRound := m.RequestHead(0), m.RequestHead(1)
	require.Len(t, nonces, 2, "without a known leader, every voter is asked")
	firstResponse := &protocol.HeadResponse{Nonce: nonces[2], Position: 7}
	clear(nonces)

	m.Step(2, 2, firstResponse)
	require.Empty(t, nonces, "rounds are paced")
	due, hasWork := m.GetNextTick()
	require.True(t, hasWork)
	m.Tick(due)
	require.Equal(t, recorder{2: firstResponse.Nonce + 1}, nonces)
	m.Step(due, 2, firstResponse)
	round, position := m.GetResponse()
	require.Equal(t, []uint64{firstRound, 7}, []uint64{round, position})

	m.Tick(due + repeatInterval)
	m.Step(time.Second, 1, &protocol.HeadResponse{Nonce: nonces[1], Position: 9})
	round, position = m.GetResponse()
	require.Equal(t, []uint64{secondRound, 9}, []uint64{round, position})
	require.Greater(t, secondRound, firstRound)
}

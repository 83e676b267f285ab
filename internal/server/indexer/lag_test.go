package indexer

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/apierror"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/indexer/index"
	"github.com/civet-labs/cutlog/internal/server/node"
	"github.com/civet-labs/cutlog/internal/server/resolver"
	"github.com/civet-labs/cutlog/internal/server/resolver/ordering"
)

// mockLeader responds to every head query with head.
type mockLeader struct {
	replica *replica
	head    uint64
}

func (l *mockLeader) Send(to protocol.Address, message protocol.Message) bool {
	if query, isQuery := message.(*protocol.QueryHead); isQuery {
		response := []protocol.Message{&protocol.AnswerHead{Nonce: query.Nonce, Position: l.head}}
		go l.replica.stepMachine(func(now time.Duration) { l.replica.machine.StepBatch(now, to, response) })
	}
	return true
}

func TestHeadReadKeepsItsPositionWhileTheIndexAdvances(t *testing.T) {
	t.Parallel()
	opened, err := index.Open(index.Options{FS: vfs.NewMem(), Directory: indexDirectory, Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer opened.Close()
	restored, err := opened.Restore(t.Context())
	require.NoError(t, err)
	leader := &mockLeader{head: 25}
	views := cluster.NewViewHolder(&cluster.View{Nodes: []cluster.Node{{ID: 1, Role: cluster.Sequencer}}})
	r := newReplica(t.Context(), &service{environment: &node.Environment{Views: views, Sender: leader}}, opened, restored)
	leader.replica = r
	r.machine.StepBatch(r.environment.Now(), 1, []protocol.Message{&protocol.Cuts{Leader: 1, Term: 1}})

	ctx, cancel := context.WithCancel(t.Context())
	defer func() { <-ctx.Done() }()
	go func() {
		defer cancel()
		var result resolver.Result
		for result.Position = 1; result.Position <= 25; result.Position++ {
			time.Sleep(lagTimeout / 20)
			opened.Append(&ordering.Change{Log: 1, Agent: "agent", Sequence: result.Position}, &result)
			opened.Publish()
		}
	}()
	position, err := r.resolvePosition(t.Context(), protocol.At{Head: true})
	require.NoError(t, err)
	require.EqualValues(t, 25, position)
	require.ErrorIs(t, r.waitWhileAdvancing(t.Context(), 26), apierror.Unavailable, "a stalled index must let the client move on")
}

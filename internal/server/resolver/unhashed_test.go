package resolver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/resolver/ordering"
	"github.com/civet-labs/cutlog/internal/testutil/clocktest"
)

// partialSender responds without headers, except for one member of each shard, which is silent.
type partialSender struct{ client *headerClient }

func (s partialSender) Send(to protocol.Address, message protocol.Message) bool {
	if to.GetNode()%cluster.ReplicaCount != 0 {
		s.client.takeResponses(to.GetNode(), []protocol.Message{&protocol.Headers{Nonce: message.(*protocol.FetchHeaders).Nonce}})
	}
	return true
}

func TestSilentLogServersTimeOutTogether(t *testing.T) {
	const shardCount = 6
	view, changes := new(cluster.View), make([]ordering.Change, shardCount)
	for index := range changes {
		shard := cluster.Shard{ID: cluster.ShardID(index + 1)}
		for rank := range shard.Members {
			shard.Members[rank] = cluster.NodeID(len(view.Nodes) + 1)
			view.Nodes = append(view.Nodes, cluster.Node{ID: shard.Members[rank], Role: cluster.LogServer})
		}
		view.Shards = append(view.Shards, shard)
		changes[index].Position, changes[index].Shard = uint64(index+1), shard.ID
	}
	for _, batchSize := range []int{shardCount, 1} {
		clocktest.Run(t, func(t *testing.T) {
			verifier, startTime := unhashedVerifier{headers: &headerClient{lifetime: t.Context()}}, time.Now()
			verifier.headers.sender = partialSender{verifier.headers}
			require.Empty(t, verifier.selectVerifiedPrefix(view, changes[:batchSize]), "a peer's history has precedence")
			for remaining := changes; len(remaining) > 0; {
				synctest.Wait()
				remaining = remaining[len(verifier.selectVerifiedPrefix(view, remaining[:min(batchSize, len(remaining))])):]
			}
			require.Equal(t, headerFetchTimeout, time.Since(startTime), "the clock is simulated")
		})
	}
}

func TestLateResponseDoesNotRestartTheWaitForASlowServer(t *testing.T) {
	const slowServer = cluster.ReplicaCount
	clocktest.Run(t, func(t *testing.T) {
		verifier := unhashedVerifier{headers: &headerClient{lifetime: t.Context()}}
		verifier.headers.sender = partialSender{verifier.headers}
		changes := make([]ordering.Change, 1)
		changes[0].Position = 1
		for _, expectedPosition := range []uint64{1, 0} {
			position, _ := verifier.compareReplica(slowServer, 0, changes)
			require.Equal(t, expectedPosition, position)
			verifier.headers.takeResponses(slowServer, []protocol.Message{&protocol.Headers{}})
		}
	})
}

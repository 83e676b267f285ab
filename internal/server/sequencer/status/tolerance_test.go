package status

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

func TestShardOnTwoSpellingsOfAHostIsAProblem(t *testing.T) {
	for host, otherSpelling := range map[string]string{"a.test": "A.test", "b.test": "b.test.", "::1": "0::0:1"} {
		view := &cluster.View{
			Nodes:  []cluster.Node{{ID: 1, Host: host}, {ID: 2, Host: otherSpelling}, {ID: 3, Host: "c.test"}},
			Shards: []cluster.Shard{{ID: 1, Members: [cluster.ReplicaCount]cluster.NodeID{1, 2, 3}}},
		}
		require.Len(t, describeColocatedShardMembers(view), 1)
	}
}

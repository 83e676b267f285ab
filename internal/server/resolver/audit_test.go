package resolver

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/protocol/block"
)

func TestAuditReportsAReplicaWithAnotherUnhashedRecord(t *testing.T) {
	const blockSize, unhashedCount, splitPosition = 4, 10, 7
	view := &cluster.View{Shards: []cluster.Shard{{ID: 1, Members: [...]cluster.NodeID{1, 2, 3}}}}
	for _, id := range view.Shards[0].Members {
		view.Nodes = append(view.Nodes, cluster.Node{ID: id, Name: fmt.Sprint("logserver-", id)})
	}
	downServer, splitServer, callCount := cluster.NodeID(1), cluster.NodeID(3), 0
	a := audit{verifiedPositions: map[cluster.NodeID]uint64{}}
	a.readBlock = func(position uint64) *block.Block {
		callCount++
		source := new(block.Block)
		source.After.Position = (position - 1) / blockSize * blockSize
		source.Through.Position = source.After.Position + blockSize
		for sequence := source.After.Position + 1; source.Contains(sequence); sequence++ {
			source.Records = append(source.Records, block.Record{
				Segment: 1, Shard: 1, Sequence: sequence, Status: change.StatusApplied, EncodedHeader: []byte("published"),
				RecordHash: change.RunningHash(sequence / (unhashedCount + 1)),
			})
		}
		return source
	}
	a.fetchHeaders = func(server cluster.NodeID, ranges []protocol.SegmentRange) (runs []protocol.HeaderRun) {
		if callCount++; server == downServer {
			return nil
		}
		for _, requested := range ranges[:min(len(ranges), 2)] {
			require.LessOrEqual(t, requested.Last, uint64(unhashedCount))
			header := "published"
			if server == splitServer && requested.First == splitPosition {
				header = "other"
			}
			runs = append(runs, protocol.HeaderRun{Segment: 1, First: requested.First, Headers: [][]byte{[]byte(header)}})
		}
		return runs
	}
	for range 2 {
		a.compareReplicas(view)
		require.Contains(t, *a.mismatch.Load(), "logserver-3 holds another change at position 7")
	}

	downServer, splitServer = 0, 1
	a.compareReplicas(view)
	require.Contains(t, *a.mismatch.Load(), "logserver-1 holds")

	splitServer = 0
	a.compareReplicas(view)
	require.Nil(t, a.mismatch.Load())
	callCount = 0
	a.compareReplicas(view)
	require.Zero(t, callCount, "a complete audit reads nothing")
}

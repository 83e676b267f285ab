package reconcile

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
)

const (
	// A node that fails after stableUptimeFactor times ReplaceAfter of health is not flapping.
	stableUptimeFactor = 20
	maxBackoffShift    = 5
)

// repairBudget limits the concurrent moves, and keeps nodes that flap from causing any.
type repairBudget struct {
	*controller.Term
	// failureCounts has, by node name, the replacements in a row that this leader has started after a short uptime.
	failureCounts map[string]int
}

func (b *repairBudget) recordFailure(node cluster.Node) {
	if b.Peers.GetPeer(node.ID).GetUptime() >= stableUptimeFactor*b.ReplaceAfter {
		delete(b.failureCounts, node.Name)
	}
	b.failureCounts[node.Name]++
}

// computeDelay returns ReplaceAfter, doubled for each repeated failure of node.
func (b *repairBudget) computeDelay(node cluster.Node) time.Duration {
	return b.ReplaceAfter << min(max(b.failureCounts[node.Name]-1, 0), maxBackoffShift)
}

// isStable reports whether spare has been healthy for its delay.
// Only a repeated failure keeps it from replacing a node that no longer works.
func (b *repairBudget) isStable(spare cluster.Node, replacesHealthyNode bool) bool {
	return b.failureCounts[spare.Name] <= 1 && !replacesHealthyNode || b.Peers.GetPeer(spare.ID).GetUptime() >= b.computeDelay(spare)
}

// admitsMove reports whether leaving may be replaced now. A shard with one survivor, and a group with none, do not wait.
// A move that waits for a node which is down takes none of the budget.
func (b *repairBudget) admitsMove(view *cluster.View, leaving cluster.Node, runningPeerCount int) bool {
	moveCount := 0
	switch {
	case leaving.Role == cluster.LogServer && runningPeerCount > 1:
		for _, shard := range view.Shards {
			isMoving := len(view.ListShardServers(shard.ID)) > cluster.ReplicaCount && !slices.ContainsFunc(shard.Members[:], b.Peers.IsDown)
			committed, _ := b.State.View.FindShard(shard.ID)
			if _, copying := partitionNodes(shard.Members[:], b.Peers.IsComplete); isMoving && (len(copying) > 0 || committed != shard) {
				moveCount++
			}
		}
	case leaving.Role == cluster.Indexer && runningPeerCount > 0:
		for _, group := range view.Groups {
			if _, running := partitionNodes(group.Joining, b.Peers.IsDown); len(running) > 0 {
				moveCount++
			}
		}
	}
	return moveCount < b.Limits.ConcurrentMoves
}

package loadgen

import (
	"context"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

const (
	statusTimeout = 2 * time.Second
	// heartbeatDelay is long enough for the status to include each node's latest CPU time.
	heartbeatDelay = 300 * time.Millisecond
)

// sampleNodes returns nil if the status is unavailable, as in a run that ends
// during a fault. The report then has no server CPU. Only worker 0 samples.
func (b *Benchmark) sampleNodes(ctx context.Context) []cluster.NodeStatus {
	time.Sleep(heartbeatDelay)
	if b.config.WorkerIndex != 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	if status, err := b.source.Client.GetStatus(ctx); err == nil {
		return status.Nodes
	}
	return nil
}

// computeServerCPU returns seconds by role. A node that restarted is counted from its restart.
func computeServerCPU(before, after []cluster.NodeStatus) map[cluster.Role]float64 {
	if before == nil {
		return nil
	}
	initialMicroseconds, seconds := map[cluster.NodeID]uint64{}, map[cluster.Role]float64{}
	for _, node := range before {
		initialMicroseconds[node.ID] = node.CPUMicroseconds
	}
	for _, node := range after {
		if initial := initialMicroseconds[node.ID]; node.CPUMicroseconds >= initial {
			node.CPUMicroseconds -= initial
		}
		seconds[node.Role] += float64(node.CPUMicroseconds) / 1e6
	}
	return seconds
}

package node

import (
	"context"
	"math"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/load"
)

func (p *process) monitorLoad(ctx context.Context) {
	var monitor load.Monitor
	if p.Self.Role != cluster.LogServer && p.Self.Role != cluster.Sequencer {
		monitor.BackgroundQueue = load.Flushes
	}
	load.Flushes.WatchOldestAge(p.flusher.GetPendingTime)
	RunPeriodically(ctx, load.SampleInterval, func() {
		sample := monitor.Sample()
		current := &cluster.Load{
			MachineCPUPercent: convertToPercent(sample.MachineShare), ProcessCPUPercent: convertToPercent(sample.ProcessShare),
			LocalWait: convertWait(sample.Local), RemoteWait: convertWait(sample.Remote),
		}
		p.load.Store(current)
		p.listener.setOverloaded(current.IsOverloaded())
	})
}

func convertToPercent(share float64) uint8 { return uint8(math.Round(100 * min(share, 1))) }

// convertWait omits a wait under a millisecond, which keeps heartbeats short.
func convertWait(wait load.Wait) cluster.QueueWait {
	if wait.Duration.Milliseconds() == 0 {
		return cluster.QueueWait{}
	}
	return cluster.QueueWait{Queue: wait.Queue.Name, Milliseconds: uint32(wait.Duration.Milliseconds())}
}

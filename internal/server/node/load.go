package node

import (
	"context"

	"github.com/civet-labs/cutlog/internal/platform/load"
)

func (p *process) monitorLoad(ctx context.Context) {
	var monitor load.Monitor
	load.Flushes.WatchOldestAge(p.flusher.GetPendingTime)
	RunPeriodically(ctx, load.SampleInterval, func() { monitor.Sample() })
}

package node

import (
	"context"
	"time"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/cputime"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// HeartbeatInterval is the period of a node's heartbeats to each sequencer.
const HeartbeatInterval = 200 * time.Millisecond

const (
	diskSampleInterval = time.Second
	// diskSampleCount samples make the window of the fill rate, which must span
	// several preallocations of a log file.
	diskSampleCount = 120
)

func (p *process) getHealth() cluster.Health {
	health := p.getService().GetHealth()
	health.DiskFreeBytes, health.DiskBytesPerSecond = p.diskFreeBytes.Load(), p.diskBytesPerSecond.Load()
	health.CPUMicroseconds = uint64(cputime.GetProcessTime().Microseconds())
	if p.stopping.Load() {
		health.Ready, health.Stopping, health.Detail = false, true, "stopping"
	}
	return health
}

func (p *process) sendHeartbeat() {
	view := p.Views.Get()
	heartbeat := &protocol.Heartbeat{Boot: p.Boot, ViewVersion: view.Version, Health: p.getHealth()}
	for _, sequencer := range view.ListNodes(cluster.Sequencer) {
		p.Sender.Send(protocol.AddressOf(sequencer), heartbeat)
	}
}

// RunPeriodically calls work at once and then at each interval, until ctx ends.
func RunPeriodically(ctx context.Context, interval time.Duration, work func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		work()
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// sampleDisk has its own goroutine, so that a stuck disk cannot stop heartbeats.
func (p *process) sampleDisk(ctx context.Context) {
	var samples []uint64
	RunPeriodically(ctx, diskSampleInterval, func() {
		usage, err := p.FS.GetDiskUsage(p.DataDirectory)
		if err != nil {
			p.Logger.Warn("cannot read the free disk space", "error", err)
			return
		}
		samples = append(samples[max(len(samples)-diskSampleCount, 0):], usage.AvailBytes)
		consumedBytes := samples[0] - min(samples[0], usage.AvailBytes)
		p.diskFreeBytes.Store(usage.AvailBytes)
		p.diskBytesPerSecond.Store(consumedBytes / uint64(max(len(samples)-1, 1)))
	})
}

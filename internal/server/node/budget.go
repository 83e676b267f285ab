package node

import (
	"context"
	"net"
	"time"

	"github.com/civet-labs/cutlog/internal/rpc/retry"
)

const (
	// defaultSpoolBytes is Environment.MaxSpoolBytes, unless 1/spoolDivisor of the disk limit is less.
	defaultSpoolBytes = 16 << 30
	spoolDivisor      = 4
	// measurementPauseFactor keeps the walks of a large data directory to 1% of the time.
	measurementPauseFactor = 100
)

// countNodesOnMachine counts the nodes that store data and have the host of this node's address.
func (p *process) countNodesOnMachine() (count int) {
	ownHost, _, _ := net.SplitHostPort(p.Self.Address) // the view's addresses are valid
	for _, member := range p.Views.Get().Nodes {
		if host, _, _ := net.SplitHostPort(member.Address); host == ownHost && !member.Removed && member.Role.StoresData() {
			count++
		}
	}
	return count
}

// measureDirectory corrects the budget's count of used bytes.
func (p *process) measureDirectory(ctx context.Context) {
	for pause := diskSampleInterval; retry.Sleep(ctx, pause); {
		startTime := time.Now()
		p.budget.MeasureUsage()
		pause = min(max(diskSampleInterval, measurementPauseFactor*time.Since(startTime)), time.Minute)
	}
}

package sequencing

import (
	"context"
	"time"

	"github.com/civet-labs/cutlog/internal/server/archive"
	"github.com/civet-labs/cutlog/internal/server/sequencer/checkpoints"
	"github.com/civet-labs/cutlog/internal/server/sequencer/controller"
)

const (
	archiveProbeInterval = time.Second
	// archiveProbeWindow exceeds the skew with which the sequencers see the archive stop or return, so an outage causes no election.
	archiveProbeWindow = 10 * time.Second
)

// archiveProbe tells whether this sequencer could write checkpoints. It makes requests only while none commits.
type archiveProbe struct {
	*controller.Environment
	startTask checkpoints.TaskStarter
	isRunning bool
	nextProbe time.Duration
	// lastSuccess and lastFailure are also the last tick at which no probe was needed.
	lastSuccess, lastFailure time.Duration
}

func (p *archiveProbe) tick() {
	if p.Now-p.CheckpointLag.Since < checkpoints.MaxArchiveLag/2 || !p.State.HasCheckpoint() {
		p.lastSuccess, p.lastFailure = p.Now, p.Now
		return
	}
	if p.Now-p.lastSuccess > archiveProbeWindow/2 {
		p.lastFailure = p.Now // a request may hang
	}
	if p.isRunning || p.Now < p.nextProbe {
		return
	}
	view := p.State.View
	p.isRunning, p.nextProbe = true, p.Now+archiveProbeInterval
	p.startTask(func(ctx context.Context, store archive.Store) error { return store.CheckAccess(ctx, view) }, func(err error) {
		if p.isRunning = false; err == nil {
			p.lastSuccess = p.Now
		} else {
			p.lastFailure = p.Now
		}
	})
}

// computeScore is 1 for a follower whose probes have only succeeded during the window, and for a leader unless all have failed.
func (p *archiveProbe) computeScore() uint32 {
	hasAccess := p.Now-p.lastFailure >= archiveProbeWindow
	if p.Leadership.Leader == p.Self {
		hasAccess = p.Now-p.lastSuccess < archiveProbeWindow
	}
	if hasAccess {
		return 1
	}
	return 0
}

package indexer

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// minCopyBytesPerSecond is the rate at which a copy pauses the replay entirely. It
	// is about 50,000 positions a second, and a slower copy pauses it in proportion.
	minCopyBytesPerSecond = 8 << 20
	// maxReplayPause bounds the wait for a copy that has stalled.
	maxReplayPause = time.Second
)

// replayPause stops the replay while a copy of a peer's checkpoint makes progress,
// because the copy will discard the replay's result. One goroutine records, and another waits.
type replayPause struct {
	// resumeAt is a time.Duration.
	resumeAt atomic.Int64
	// firstProgressAt is 0 unless the current copy has received data.
	firstProgressAt time.Duration
	// disabledUntil keeps copies that always fail from starving the replay.
	disabledUntil time.Duration
}

func (p *replayPause) recordProgress(now time.Duration, byteCount int) {
	if p.firstProgressAt == 0 {
		p.firstProgressAt = now
	}
	if now >= p.disabledUntil {
		pause := p.getRemainingTime(now) + time.Duration(byteCount)*time.Second/minCopyBytesPerSecond
		p.resumeAt.Store(int64(now + min(pause, maxReplayPause)))
	}
}

// recordFailure lets the replay run for twice as long as a copy did that failed or was discarded.
func (p *replayPause) recordFailure(now time.Duration) {
	if p.firstProgressAt != 0 {
		p.disabledUntil, p.firstProgressAt = max(p.disabledUntil, now+2*(now-p.firstProgressAt)), 0
	}
	p.resumeAt.Store(0)
}

func (p *replayPause) getRemainingTime(now time.Duration) time.Duration {
	return max(time.Duration(p.resumeAt.Load())-now, 0)
}

// waitWhileCopying returns when the replay may continue, or when ctx ends.
func (r *replica) waitWhileCopying(ctx context.Context) {
	for ctx.Err() == nil && r.copySource.Load() != nil {
		remainingTime := r.replayPause.getRemainingTime(r.environment.Now())
		if remainingTime == 0 {
			return
		}
		select {
		case <-time.After(remainingTime):
		case <-ctx.Done():
		}
	}
}

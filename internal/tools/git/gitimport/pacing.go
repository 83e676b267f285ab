package gitimport

import (
	"sync"
	"time"
)

const (
	// activityWindow is how long other agents count as active after their last detected change.
	activityWindow = time.Second
	maxPause       = time.Second
)

// pacer lets an import run at full speed on an idle cluster, and at about the
// speed of one job while other agents save. It needs no request: positions are
// dense, so those that the import did not get belong to others.
type pacer struct {
	jobCount      int
	startPosition uint64

	mutex            sync.Mutex
	ownCount         uint64
	foreignCount     uint64
	lastActivityTime time.Time
}

// computePause returns how long a job pauses after a save that got position and took latency.
func (p *pacer) computePause(now time.Time, position uint64, latency time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.ownCount++
	// Each other job may have one published change that is not counted yet.
	if explained := p.startPosition + p.ownCount + uint64(p.jobCount-1) + p.foreignCount; position > explained {
		p.foreignCount += position - explained
		p.lastActivityTime = now
	}
	if now.Sub(p.lastActivityTime) > activityWindow {
		return 0
	}
	return min(time.Duration(p.jobCount-1)*latency, maxPause)
}

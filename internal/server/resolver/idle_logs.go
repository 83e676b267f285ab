package resolver

import (
	"slices"
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
)

const logEvictionInterval = time.Second

// loadLogs reads the logs of returning agents from the disk before their cuts are requested, so that no other change waits for that.
func (r *instance) loadLogs() {
	for {
		select {
		case <-r.hasMissingLogs:
		case <-r.lifetime.Done():
			return
		}
		var missing []protocol.LogID
		r.stepMachine(func(time.Duration) { missing = r.machine.ListMissingLogs() })
		r.pipeline.State.Logs.Load(slices.Values(missing))
		r.stepMachine(func(now time.Duration) { r.machine.ResumeReports(now) })
	}
}

func (r *instance) evictLogs() {
	r.snapshotMutex.Lock()
	defer r.snapshotMutex.Unlock()
	if err := r.store.EvictLogs(r.pipeline.State.Logs); err != nil {
		r.environment.Logger.Warn("cannot move the idle agents from the resolver's memory to its disk", "error", err)
	}
}

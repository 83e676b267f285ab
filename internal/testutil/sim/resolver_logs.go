package sim

import (
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/resolver/logtable"
	"github.com/civet-labs/cutlog/internal/server/resolver/recent"
)

// This file is a model of the goroutines that move a resolver's idle logs to its disk and back.

func createLogFile() (logtable.File, error) {
	return vfs.NewMem().Create("logs", vfs.WriteCategoryUnspecified)
}

func (m *memoryResolver) evictLogs() {
	if length := m.process.simulation.scenario.limits.logGenerationLength; length > 0 {
		panicOnError(m.pipeline.State.Logs.Evict(length, createLogFile))
	}
}

func (m *memoryResolver) loadMissingLogs() {
	if m.isLoadingLogs || !m.Machine.HasMissingLogs() {
		return
	}
	p, missing := m.process, m.Machine.ListMissingLogs()
	m.isLoadingLogs = true
	p.scheduleLocal(p.simulation.drawReadTime(), func() {
		if current := p.getResolver(); current != nil && current.memoryResolver == m {
			m.isLoadingLogs = false
			m.pipeline.State.Logs.Load(slices.Values(missing))
			m.Machine.ResumeReports(p.getClock())
			m.loadMissingLogs()
		}
	})
}

// drawReadTime returns the duration of a point read from a disk.
func (s *simulation) drawReadTime() time.Duration {
	return drawElement(s, []time.Duration{0, 100 * time.Microsecond, time.Millisecond, 20 * time.Millisecond})
}

func (m *memoryResolver) readOutcomes(request *protocol.ReadOutcomes) *protocol.FoundOutcomes {
	stored, _, err := recent.ReadStoredLogs(m.pipeline.State.Logs, request.Logs)
	panicOnError(err)
	return m.outcomes.ReadOutcomes(request, stored)
}

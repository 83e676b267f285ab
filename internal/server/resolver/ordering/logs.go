package ordering

import (
	"maps"
	"time"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// maxHeldReportCount bounds the reports that wait for the disk. Log servers repeat the others.
const maxHeldReportCount = 1 << 16

// logState exists while the log has a segment in memory, or a change that may not be resolved.
type logState struct {
	// cut is the log's last sequence in a received cut, and segment the one that holds it, if known.
	cut     uint64
	segment protocol.SegmentID
	// position is that of cut, or 0 if it was resolved before this state was created.
	position     uint64
	segmentCount int
	// hasWaitingSegment means that a later segment waits for this log's cut to reach it.
	hasWaitingSegment bool
}

// heldReport waits until its log is loaded. It has no headers, because they retain receive buffers.
type heldReport struct {
	from      protocol.Address
	report    protocol.SegmentReport
	isPrimary bool
}

// findLog returns nil if the log is on disk, or if a copy of a history has advanced it past the machine.
func (m *Machine) findLog(id protocol.LogID) (_ *logState, isOnDisk bool) {
	if log := m.segments.logs[id]; log != nil {
		return log, false
	}
	resolved, isKnown := m.config.Cursor.Logs.Find(id)
	if !isKnown || resolved.Position > m.cuts.takenPosition {
		return nil, !isKnown
	}
	return m.segments.addLog(id, resolved.Sequence), false
}

// findOrAddLog returns the log of a cut entry. A new one expects the sequence next, which the pipeline checks.
func (m *Machine) findOrAddLog(entry *protocol.CutEntry, next uint64) *logState {
	if state := m.segments.byID[entry.Segment]; state != nil && state.log == entry.Log {
		return state.logState
	}
	if log, _ := m.findLog(entry.Log); log != nil {
		return log
	}
	return m.segments.addLog(entry.Log, next-1)
}

func (t *segmentTable) addLog(id protocol.LogID, cut uint64) *logState {
	t.logs[id] = &logState{cut: cut}
	return t.logs[id]
}

// evictIdleLogs drops the logs whose state Cursor.Logs has.
func (t *segmentTable) evictIdleLogs(resolvedPosition uint64) {
	maps.DeleteFunc(t.logs, func(_ protocol.LogID, log *logState) bool {
		return log.segmentCount == 0 && log.position <= resolvedPosition
	})
}

// findReported returns the segment of a report, or nil if the report is held or of no use.
func (m *Machine) findReported(from protocol.Address, report *protocol.SegmentReport, isPrimary bool) *segment {
	if state := m.segments.byID[report.Segment]; state != nil {
		return state
	}
	log, isOnDisk := m.findLog(report.Log)
	if isOnDisk && len(m.heldReports) < maxHeldReportCount {
		held := heldReport{from, *report, isPrimary}
		held.report.Headers, held.report.Hashes = nil, nil
		m.heldReports = append(m.heldReports, held)
	}
	if log == nil || report.Segment < log.segment || max(report.Durable+1, report.HeadersFirst+uint64(len(report.Headers))) <= log.cut+1 {
		return nil
	}
	return m.segments.findOrAdd(report.Segment, report.Log, report.Shard, max(report.First, log.cut+1))
}

// HasMissingLogs reports whether ListMissingLogs would return any.
func (m *Machine) HasMissingLogs() bool { return len(m.heldReports) > 0 }

// ListMissingLogs returns the logs that the caller must load into Cursor.Logs, before it calls ResumeReports.
func (m *Machine) ListMissingLogs() (ids []protocol.LogID) {
	for index := range m.heldReports {
		ids = append(ids, m.heldReports[index].report.Log)
	}
	return ids
}

// ResumeReports handles the held reports again.
func (m *Machine) ResumeReports(now time.Duration) {
	resumed := m.heldReports
	m.heldReports = nil
	for _, held := range resumed {
		m.addReports(now, held.from, []protocol.SegmentReport{held.report}, held.isPrimary)
	}
	m.sendRequestsIfDue(now)
	m.sendFetches(now)
}

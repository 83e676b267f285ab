package node

import (
	"sync"
	"sync/atomic"

	"github.com/civet-labs/cutlog/internal/protocol"
)

// WitnessRecord is the part of a Witness that outlives a boot. An outdated record is still true.
type WitnessRecord struct {
	HistoryID string
	Progress  protocol.CommitProgress
	Origin    protocol.DirectoryOrigin
	// IsFinal means that the node wrote Progress as it stopped. A copy keeps the value until a leader confirms it.
	IsFinal bool
	// HasDrawnID means that the pending restore drew HistoryID for this directory, instead of taking it from the operator.
	HasDrawnID bool
}

func (r WitnessRecord) isCopied() bool {
	return r.Origin == protocol.OriginCopy || r.Origin == protocol.OriginRestored
}

// Witness holds the newest commit that a node has seen, and accepts only what continues it (journal/bugs/lost-commits-renumbered.md).
// It is safe for concurrent use, and does no I/O, so the simulator runs it too.
type Witness struct {
	mutex       sync.Mutex
	record      WitnessRecord
	isConfirmed bool
	// isLost and isCopy are read for every request.
	isLost, isCopy atomic.Bool
}

// SetRecord starts a boot with record.
func (w *Witness) SetRecord(record WitnessRecord) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.record, w.isConfirmed = record, false
	w.isLost.Store(false)
	w.isCopy.Store(record.Origin == protocol.OriginCopy)
}

// GetRecord returns what to store.
func (w *Witness) GetRecord() WitnessRecord {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.record
}

// RecordCommits takes the commits that a starting sequencer has loaded, because its record follows only the leader's verdicts, and lags.
// It must precede the first heartbeat, whose verdict may move the record to a log without those commits.
// A record that includesPoint rejects has other evidence, and stays.
func (w *Witness) RecordCommits(historyID string, progress protocol.CommitProgress, includesPoint func(protocol.CommitPoint) bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if historyID != w.record.HistoryID {
		return
	}
	w.dropCopiedProgress()
	if includesPoint(w.record.Progress.Last) {
		w.record.Progress = progress
	}
}

// IsHistoryLost reports whether the sequencers are known to lack commits. The node must then serve no client.
func (w *Witness) IsHistoryLost() bool { return w.isLost.Load() }

// MayServeClients is false after lost commits, and on a copy that no leader has confirmed.
func (w *Witness) MayServeClients() bool { return !w.isLost.Load() && !w.isCopy.Load() }

// dropCopiedProgress follows any proof that the restore has committed. It needs the mutex.
func (w *Witness) dropCopiedProgress() {
	if w.record.Origin == protocol.OriginRestored {
		w.record = WitnessRecord{HistoryID: w.record.HistoryID}
	}
}

// buildReport gives the record its first history ID, which is historyID.
func (w *Witness) buildReport(historyID string) protocol.WitnessReport {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.record.HistoryID == "" {
		w.record.HistoryID = historyID
	}
	return protocol.WitnessReport{
		HistoryID: w.record.HistoryID, Point: w.record.Progress.Last, Origin: w.record.Origin, IsConfirmed: w.isConfirmed,
		IsFinal: w.record.IsFinal, HasDrawnID: w.record.HasDrawnID,
	}
}

// GetReport returns what the node has seen committed.
func (w *Witness) GetReport() protocol.WitnessReport { return w.buildReport("") }

// AdmitCuts reports whether the sender of cuts is known to agree with what this node has seen. If not, a verdict decides.
func (w *Witness) AdmitCuts(cuts *protocol.Cuts) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.dropCopiedProgress()
	if cuts.Progress.Includes(w.record.Progress.Last) {
		w.record.Progress = cuts.Progress
	}
	return w.record.Progress.Includes(cuts.Progress.Last)
}

// HandleVerdict ignores a verdict for another boot or history.
func (w *Witness) HandleVerdict(boot protocol.BootID, verdict *protocol.HistoryVerdict) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if verdict.Boot != boot || verdict.HistoryID != w.record.HistoryID {
		return
	}
	w.dropCopiedProgress()
	w.isLost.Store(verdict.IsLost)
	if w.isConfirmed = !verdict.IsLost; verdict.IsLost {
		return
	}
	w.record.Origin, w.record.IsFinal = protocol.OriginInPlace, false
	w.isCopy.Store(false)
	if seen := w.record.Progress.Last; seen == verdict.Checked || verdict.Progress.Includes(seen) {
		w.record.Progress = verdict.Progress
	}
}

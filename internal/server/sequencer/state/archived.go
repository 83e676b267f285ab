package state

import (
	"errors"

	"github.com/civet-labs/cutlog/internal/model/agents"
	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
)

// Archived is the file of a checkpoint.SequencerState entry. It names no node and no shard, so it fits a cluster of any shape.
type Archived struct {
	Counters
	EvictionCounters
	// logs has those that the files of the evictions through EvictionCount may lack. It overrides them.
	logs          []archivedLog
	Tags          []protocol.Tag
	RevokedTokens []string
	Retention     cluster.Retention
	Ages          AgeClock
	Suspensions   agents.Rules
}

// Code implements codec.Value.
func (a *Archived) Code(c *codec.Coder) {
	a.Counters.Code(c)
	a.EvictionCounters.Code(c)
	codec.Values(c, &a.logs)
	codec.Values(c, &a.Tags)
	codec.Slice(c, &a.RevokedTokens, (*codec.Coder).String)
	a.Retention.Code(c)
	a.Ages.Code(c)
	a.Suspensions.Code(c)
}

// ReadLogs sets a.logs as of a.LastCut, from a store that continues to change, so that no cut waits for a copy of all logs.
// It must follow ReadEvictions, which misses the logs that are loaded meanwhile.
// A log's row may be older or newer than a.LastCut. The cuts after a.StoredCut, which are read last, correct both.
func (a *Archived) ReadLogs(store raftstore.Reader) error {
	a.logs = nil
	indexes := map[protocol.LogID]int{}
	err := scanLaterLogs(store, a.EvictionCount, func(log *Log) {
		if log.ID <= a.lastLog {
			indexes[log.ID], a.logs = len(a.logs), append(a.logs, makeArchivedLog(log))
		}
	})
	return errors.Join(err, ScanCuts(store, a.StoredCut+1, func(cut *protocol.Cut) bool {
		for _, entry := range cut.Entries {
			index, found := indexes[entry.Log]
			if !found {
				continue
			}
			if log := &a.logs[index]; cut.Number <= a.LastCut {
				log.cut = max(log.cut, entry.First+entry.Count-1)
			} else {
				log.cut = min(log.cut, entry.First-1)
			}
		}
		return true
	}))
}

// MakeRows returns the store of a new cluster with view that continues the checkpoint restored, except for the logs.
func (a *Archived) MakeRows(view *cluster.View, restored checkpoint.Checkpoint) []protocol.Row {
	view = view.Clone()
	view.HistoryID, view.Retention, view.RevokedTokens = "", a.Retention, a.RevokedTokens
	rows := MakeInitialRows(view)
	addRow := func(key []byte, value codec.Value) { rows = append(rows, makeRow(key, value)) }
	a.StoredCut = a.LastCut
	addRow([]byte{prefixCounters}, &a.Counters)
	addRow([]byte{prefixAges}, &a.Ages)
	addRow([]byte{prefixSuspensions}, &a.Suspensions)
	addRow([]byte{prefixCheckpoint}, &CheckpointState{
		LastAttempt: restored.Number, Committed: Coverage{Marker: checkpoint.NewRestoredMarker(restored), LastSegment: a.LastSegment},
		TrimmedCut: a.LastCut, TrimmedPosition: a.LastPosition, TrimmedCheckpoint: restored.Number,
		Damage: checkpoint.Damage{IsCopyPending: true},
	})
	addRow([]byte{prefixEvictions}, &a.EvictionCounters)
	for _, tag := range a.Tags {
		addRow(makeTagKey(tag.Name), (*integerRow)(&tag.Position))
	}
	return rows
}

package state

import (
	"errors"
	"fmt"

	"github.com/civet-labs/cutlog/internal/model/checkpoint"
	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
)

// Archived is the file of a checkpoint.SequencerState entry. It names no node and no shard, so it fits a cluster of any shape.
type Archived struct {
	Counters
	// logs is indexed by the log ID minus 1.
	logs          []archivedLog
	Tags          []protocol.Tag
	RevokedTokens []string
	Retention     cluster.Retention
	Ages          AgeClock
}

// Code implements codec.Value.
func (a *Archived) Code(c *codec.Coder) {
	a.Counters.Code(c)
	codec.Values(c, &a.logs)
	codec.Values(c, &a.Tags)
	codec.Slice(c, &a.RevokedTokens, (*codec.Coder).String)
	a.Retention.Code(c)
	a.Ages.Code(c)
}

type archivedLog struct {
	agent string
	// epoch and generation may be later than the checkpoint. They only have to rise.
	epoch, generation uint64
	// cut is the last sequence that has a position in the checkpoint.
	cut uint64
}

// Code implements codec.Value.
func (l *archivedLog) Code(c *codec.Coder) {
	c.String(&l.agent)
	codec.Uint(c, &l.epoch)
	codec.Uint(c, &l.generation)
	codec.Uint(c, &l.cut)
}

// ReadLogs sets a.logs as of a.LastCut, from a store that continues to change, so that no cut waits for a copy of all logs.
// A log's row may be older or newer than a.LastCut. The cuts after a.StoredCut, which are read last, correct both.
func (a *Archived) ReadLogs(store raftstore.Reader) error {
	a.logs = make([]archivedLog, 0, a.lastLog)
	err := scanPrefix(store, prefixLog, func(_ []byte, log *Log) {
		if log.ID <= a.lastLog {
			a.logs = append(a.logs, archivedLog{log.agent, log.Epoch, log.Generation, log.getCut()})
		}
	})
	err = errors.Join(err, ScanCuts(store, a.StoredCut+1, func(cut *protocol.Cut) bool {
		for _, entry := range cut.Entries {
			if int(entry.Log) > len(a.logs) {
				continue
			}
			if log := &a.logs[entry.Log-1]; cut.Number <= a.LastCut {
				log.cut = max(log.cut, entry.First+entry.Count-1)
			} else {
				log.cut = min(log.cut, entry.First-1)
			}
		}
		return true
	}))
	if err != nil {
		return err
	}
	return a.CheckLogs()
}

// CheckLogs verifies that the logs account for every position.
func (a *Archived) CheckLogs() error {
	var recordCount uint64
	for index := range a.logs {
		recordCount += a.logs[index].cut
	}
	if len(a.logs) != int(a.lastLog) || recordCount != a.LastPosition {
		return fmt.Errorf("the sequencer state has %d logs with %d records, expected %d with %d",
			len(a.logs), recordCount, a.lastLog, a.LastPosition)
	}
	return nil
}

// MakeRows returns the store of a new cluster with view that continues the checkpoint restored.
func (a *Archived) MakeRows(view *cluster.View, restored checkpoint.Checkpoint) []protocol.Row {
	view = view.Clone()
	view.HistoryID, view.Retention, view.RevokedTokens = "", a.Retention, a.RevokedTokens
	rows := MakeInitialRows(view)
	addRow := func(key []byte, value codec.Value) {
		rows = append(rows, protocol.Row{Key: key, Value: codec.Append(nil, value)})
	}
	a.StoredCut = a.LastCut
	addRow([]byte{prefixCounters}, &a.Counters)
	addRow([]byte{prefixAges}, &a.Ages)
	addRow([]byte{prefixCheckpoint}, &CheckpointState{
		LastAttempt: restored.Number, Committed: Coverage{Checkpoint: restored, LastSegment: a.LastSegment},
		TrimmedCut: a.LastCut, TrimmedPosition: a.LastPosition, TrimmedCheckpoint: restored.Number,
	})
	for index, archived := range a.logs {
		log := &Log{ID: protocol.LogID(index + 1), agent: archived.agent, Epoch: archived.epoch, Generation: archived.generation}
		if archived.cut > 0 {
			// One closed segment, without an ID, a writer or a shard, stands for all earlier ones.
			log.Last = &Segment{SegmentState: protocol.SegmentState{Cut: archived.cut, Closed: true, End: archived.cut}}
		}
		addRow(makeKey(prefixLog, uint64(log.ID)), log)
	}
	for _, tag := range a.Tags {
		addRow(makeTagKey(tag.Name), (*integerRow)(&tag.Position))
	}
	return rows
}

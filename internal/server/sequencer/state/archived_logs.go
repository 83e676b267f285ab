package state

import (
	"fmt"

	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
)

type archivedLog struct {
	id    protocol.LogID
	agent string
	// epoch and generation may be later than the checkpoint. They only have to rise.
	epoch, generation uint64
	// cut is the last sequence that has a position in the checkpoint.
	cut uint64
}

// Code implements codec.Value.
func (l *archivedLog) Code(c *codec.Coder) {
	codec.Uint(c, &l.id)
	c.String(&l.agent)
	codec.Uint(c, &l.epoch)
	codec.Uint(c, &l.generation)
	codec.Uint(c, &l.cut)
}

func makeArchivedLog(log *Log) archivedLog {
	return archivedLog{log.ID, log.agent, log.Epoch, log.Generation, log.getCut()}
}

func (l *archivedLog) makeLog() Log {
	log := Log{ID: l.id, agent: l.agent, Epoch: l.epoch, Generation: l.generation}
	if l.cut > 0 {
		// One closed segment, without an ID, a writer or a shard, stands for all earlier ones.
		log.Last = &Segment{SegmentState: protocol.SegmentState{Cut: l.cut, Closed: true, End: l.cut}}
	}
	return log
}

type archivedEviction struct {
	archivedLog
	number, restoreCount uint64
}

// Code implements codec.Value.
func (e *archivedEviction) Code(c *codec.Coder) {
	e.archivedLog.Code(c)
	codec.Uint(c, &e.number)
	codec.Uint(c, &e.restoreCount)
}

// ArchivedEvictions is the file of a checkpoint.EvictedLogs entry. A later eviction of a log overrides it, and so does Archived.
type ArchivedEvictions []archivedEviction

// Code implements codec.Value.
func (a *ArchivedEvictions) Code(c *codec.Coder) { codec.Values(c, (*[]archivedEviction)(a)) }

// ReadEvictions returns up to maxCount logs whose last eviction is from first through last, and the end of the range that they cover.
func ReadEvictions(store raftstore.Reader, first, last uint64, maxCount int) (logs ArchivedEvictions, through uint64, _ error) {
	through = last
	err := scanEvictedLogs(store, first, func(number uint64, row *evictedLog) bool {
		if number > last || len(logs) == maxCount {
			through = min(last, number-1)
			return false
		}
		logs = append(logs, archivedEviction{makeArchivedLog(&row.Log), number, row.restoreCount})
		return true
	})
	return logs, through, err
}

// LogRestorer makes the rows of a checkpoint's logs, from its files, newest first. It keeps a few bits for each log.
type LogRestorer struct {
	// restoredIDs has bit id%64 of element id/64 for each log.
	restoredIDs           map[protocol.LogID]uint64
	logCount, recordCount uint64
}

// addLog reports false if a newer file had the log.
func (r *LogRestorer) addLog(log *archivedLog) bool {
	index, mask := log.id/64, uint64(1)<<(log.id%64)
	if r.restoredIDs[index]&mask != 0 {
		return false
	}
	r.restoredIDs[index] |= mask
	r.logCount, r.recordCount = r.logCount+1, r.recordCount+log.cut
	return true
}

// MakeResidentRows must be called first.
func (r *LogRestorer) MakeResidentRows(archived *Archived) (rows []protocol.Row) {
	r.restoredIDs = map[protocol.LogID]uint64{}
	for _, log := range archived.logs {
		if r.addLog(&log) {
			rows = append(rows, makeRow(makeKey(prefixLog, uint64(log.id)), new(log.makeLog())))
		}
	}
	return rows
}

// MakeEvictedRows keeps the numbers of the evictions, so that the next checkpoint continues the files.
func (r *LogRestorer) MakeEvictedRows(evictions ArchivedEvictions) (rows []protocol.Row) {
	for _, log := range evictions {
		if r.addLog(&log.archivedLog) {
			rows = append(rows,
				makeRow(makeKey(prefixEvictedLog, log.number), &evictedLog{log.makeLog(), log.restoreCount}),
				makeRow(makeNameKey(log.agent), (*integerRow)(&log.number)))
		}
	}
	return rows
}

// CheckLogs verifies that no log is missing, and that the logs account for every position.
func (r *LogRestorer) CheckLogs(archived *Archived) error {
	if r.logCount != uint64(archived.lastLog) || r.recordCount != archived.LastPosition {
		return fmt.Errorf("the archived sequencer state has %d logs with %d records, expected %d with %d",
			r.logCount, r.recordCount, archived.lastLog, archived.LastPosition)
	}
	return nil
}

func makeRow(key []byte, value codec.Value) protocol.Row {
	return protocol.Row{Key: key, Value: codec.Append(nil, value)}
}

package index

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sort"

	"github.com/civet-labs/cutlog/internal/model/change"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/platform/prefetch"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/resolver/ordering"
)

const maxRunRowLength = 512

// mark is a change's position times two, plus one if it applied.
type mark uint64

func (m mark) getPosition() uint64 { return uint64(m >> 1) }

func (m mark) isApplied() bool { return m&1 != 0 }

// logRun holds the marks of one log's consecutive sequences, from first on.
type logRun struct {
	first uint64
	marks []mark
}

func encodeMarks(marks []mark) []byte {
	deltas, previous := make(numberRow, len(marks)), mark(0)
	for index, next := range marks {
		deltas[index], previous = uint64(next-previous), next
	}
	return codec.Append(nil, &deltas)
}

func decodeLogRun(key, value []byte) (logRun, error) {
	var deltas numberRow
	if err := codec.Decode(value, &deltas); err != nil || len(deltas) == 0 {
		return logRun{}, fmt.Errorf("%w: row %x", codec.ErrMalformed, key)
	}
	run, previous := logRun{binary.BigEndian.Uint64(key[len(key)-8:]) + 1 - uint64(len(deltas)), make([]mark, len(deltas))}, mark(0)
	for index, delta := range deltas {
		previous += mark(delta)
		run.marks[index] = previous
	}
	return run, nil
}

type epochRuns struct {
	number uint32
	runs   []logRun // indexed by LogID
}

// logTable holds the agents' names, and the positions of their changes in the
// epochs that have no rows yet. Writing those once an epoch, instead of one row
// for each change, halves the random writes. A restart recovers them from the blocks.
type logTable struct {
	// agents and sequences are indexed by LogID. A name is written once.
	agents    []string
	sequences []uint64
	ids       map[string]protocol.LogID
	epochs    []epochRuns // consecutive
}

func (t *logTable) setAgent(log protocol.LogID, agent string) {
	for int(log) >= len(t.agents) {
		t.agents, t.sequences = append(t.agents, ""), append(t.sequences, 0)
	}
	t.agents[log], t.ids[agent] = agent, log
}

func (t *logTable) addPosition(epoch uint32, log protocol.LogID, sequence, position uint64, status change.Status) mark {
	if len(t.epochs) == 0 || t.epochs[len(t.epochs)-1].number != epoch {
		t.epochs = append(t.epochs, epochRuns{number: epoch})
	}
	last := &t.epochs[len(t.epochs)-1]
	last.runs = append(last.runs, make([]logRun, len(t.agents)-len(last.runs))...)
	run := &last.runs[log]
	if run.marks == nil {
		run.first = sequence
	}
	next := mark(position << 1)
	if status == change.StatusApplied {
		next++
	}
	run.marks, t.sequences[log] = append(run.marks, next), sequence
	return next
}

// Prefetch loads what Append needs for changes.
func (x *Index) Prefetch(changes []ordering.Change) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if len(x.logs.epochs) == 0 {
		return
	}
	runs := x.logs.epochs[len(x.logs.epochs)-1].runs
	for index := range changes {
		if log := int(changes[index].Log); log < len(runs) {
			prefetch.Element(runs[log].marks, len(runs[log].marks))
			prefetch.Element(x.logs.sequences, log)
		}
	}
}

func (t *logTable) dropEpochsBefore(epoch uint32) {
	for len(t.epochs) > 0 && t.epochs[0].number < epoch {
		t.epochs[0] = epochRuns{}
		t.epochs = t.epochs[1:]
	}
}

// getAgents returns the names by LogID. The caller may read those of the logs that have a change by now.
func (x *Index) getAgents() []string {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return x.logs.agents
}

// findLog returns an agent's log and its last appended sequence, or zeros.
func (x *Index) findLog(agent string) (log protocol.LogID, lastSequence uint64) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if log, found := x.logs.ids[agent]; found {
		return log, x.logs.sequences[log]
	}
	return 0, 0
}

// getLastSequence returns a log's last appended sequence.
func (x *Index) getLastSequence(log protocol.LogID) uint64 {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if int(log) >= len(x.logs.sequences) {
		return 0
	}
	return x.logs.sequences[log]
}

// findRun returns the marks from an appended sequence on, as far as one run holds them, and that run.
func (r *reader) findRun(log protocol.LogID, sequence uint64) (marks []mark, run logRun) {
	r.mutex.Lock()
	for _, epoch := range r.logs.epochs {
		if int(log) < len(epoch.runs) && epoch.runs[log].marks != nil && epoch.runs[log].first <= sequence {
			run = epoch.runs[log]
		}
	}
	committed := r.committed.Get()
	r.mutex.Unlock()
	if run.marks == nil {
		key, value := r.seekRow(committed-committed%r.epochLength, makeLogRunKey(log, sequence))
		if bytes.HasPrefix(key, makeGlobalKey(logRunKind, log)) {
			var err error
			run, err = decodeLogRun(key, value)
			r.checkIntact(err)
		}
	}
	if sequence-run.first >= uint64(len(run.marks)) {
		r.checkIntact(fmt.Errorf("log %d has no position for sequence %d", log, sequence))
		return []mark{0}, logRun{sequence, []mark{0}}
	}
	return run.marks[sequence-run.first:], run
}

// findPosition returns the position of an appended change.
func (r *reader) findPosition(log protocol.LogID, sequence uint64) uint64 {
	marks, _ := r.findRun(log, sequence)
	return marks[0].getPosition()
}

// countChangesThrough returns how many of a log's first lastSequence changes are at or before position.
func (r *reader) countChangesThrough(log protocol.LogID, lastSequence, position uint64) uint64 {
	return uint64(sort.Search(int(lastSequence), func(index int) bool { return r.findPosition(log, uint64(index)+1) > position }))
}

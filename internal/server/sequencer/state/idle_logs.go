package state

import (
	"container/list"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
)

// A log is either resident, with a row under prefixLog, or evicted, with one under prefixEvictedLog and one under prefixEvictedName.
// Only CommandEvictLogs evicts, and only an idle log, which has no live segment. A command that needs the log loads it again.

// CommandEvictLogs evicts those of its agents that are resident and idle.
const CommandEvictLogs CommandKind = 31

// lookupFlag is added to the kind of a command that has a LogLookup.
const lookupFlag CommandKind = 0x80

// EvictionCounters is a row.
type EvictionCounters struct {
	// EvictionCount numbers the evictions of single logs.
	EvictionCount uint64
	// restoreCount counts the restores from copies. They fence an evicted log only when it is read.
	restoreCount uint64
}

// Code implements codec.Value.
func (e *EvictionCounters) Code(c *codec.Coder) {
	codec.Uint(c, &e.EvictionCount)
	codec.Uint(c, &e.restoreCount)
}

// evictedLog is the row of an evicted log.
type evictedLog struct {
	Log
	restoreCount uint64
}

// Code implements codec.Value.
func (e *evictedLog) Code(c *codec.Coder) {
	e.Log.Code(c)
	codec.Uint(c, &e.restoreCount)
}

// LogLookup is what the store had for an agent that is not resident. The leader reads it in the background and adds it to its
// command, so that no sequencer waits for its disk in Apply. It is valid until the next eviction.
type LogLookup struct {
	evictionCount uint64
	// number is that of the log's eviction. Both it and row are zero if the agent has no log.
	number uint64
	row    *evictedLog
}

// Code implements codec.Value.
func (l *LogLookup) Code(c *codec.Coder) {
	codec.Uint(c, &l.evictionCount)
	codec.Uint(c, &l.number)
	codec.Optional(c, &l.row)
}

func makeNameKey(agent string) []byte { return append([]byte{prefixEvictedName}, agent...) }

// LookUpLog may read a store that changes meanwhile. If the log is loaded then, the result is never used: either the log is still
// resident, or it was evicted after the count that is read first.
func LookUpLog(store raftstore.Reader, agent string) (*LogLookup, error) {
	var counters EvictionCounters
	var number, currentNumber integerRow
	_, countersErr := readRow(store, []byte{prefixEvictions}, &counters)
	found, err := readRow(store, makeNameKey(agent), &number)
	lookup := &LogLookup{evictionCount: counters.EvictionCount}
	if err = errors.Join(countersErr, err); err != nil || !found {
		return lookup, err
	}
	lookup.number, lookup.row = uint64(number), new(evictedLog)
	if found, err = readRow(store, makeKey(prefixEvictedLog, lookup.number), lookup.row); err != nil || found {
		return lookup, err
	}
	if _, err = readRow(store, makeNameKey(agent), &currentNumber); err == nil && currentNumber == number {
		err = fmt.Errorf("the sequencer state lacks the evicted log of agent %s", agent)
	}
	return lookup, err
}

// FindLog returns an agent's log, which is nil if it has none. The caller must not change it. lookup may be nil.
// isKnown is false if the log is not resident, and lookup is not valid.
func (s *State) FindLog(agent string, lookup *LogLookup) (_ *Log, isKnown bool) {
	if log := s.Logs[agent]; log != nil {
		return log, true
	}
	if lookup == nil || lookup.evictionCount != s.EvictionCount {
		return nil, false
	}
	if lookup.row == nil {
		return nil, true
	}
	log := lookup.row.Log
	log.fenceWriters(s.restoreCount - lookup.row.restoreCount)
	return &log, true
}

// fenceWriters applies restoreCount restores.
func (l *Log) fenceWriters(restoreCount uint64) {
	if restoreCount > 0 {
		l.Epoch, l.Generation = l.Epoch+restoreCount*restoreEpochGap, l.Generation+restoreCount*restoreEpochGap
		l.Owner, l.Gateway = 0, 0
	}
}

// loadLog makes an agent's log resident, if it has one. It reads store unless lookup is valid, with the same result.
func (s *State) loadLog(store raftstore.Transaction, agent string, lookup *LogLookup) (err error) {
	log, isKnown := s.FindLog(agent, lookup)
	if !isKnown {
		if lookup, err = LookUpLog(store, agent); err != nil {
			return err
		}
		if log, isKnown = s.FindLog(agent, lookup); !isKnown {
			return fmt.Errorf("the sequencer's store has %d evictions, expected %d", lookup.evictionCount, s.EvictionCount)
		}
	}
	if log != nil && s.Logs[agent] == nil {
		s.Logs[agent] = log
		store.Delete(makeNameKey(agent))
		store.Delete(makeKey(prefixEvictedLog, lookup.number))
		s.writeLog(store, log)
	}
	return nil
}

func (s *State) evictLogs(store raftstore.Transaction, agents []string) {
	for _, agent := range agents {
		log := s.Logs[agent]
		if log == nil || len(log.Live) > 0 {
			continue
		}
		s.EvictionCount++
		s.writeRow(store, makeKey(prefixEvictedLog, s.EvictionCount), &evictedLog{*log, s.restoreCount})
		s.writeRow(store, makeNameKey(agent), (*integerRow)(&s.EvictionCount))
		store.Delete(makeKey(prefixLog, uint64(log.ID)))
		delete(s.Logs, agent)
		removeElement(&s.idleLogs, &log.idleElement)
	}
	s.writeRow(store, []byte{prefixEvictions}, &s.EvictionCounters)
}

// scanEvictedLogs visits the evicted logs from number first on, until visit returns false.
func scanEvictedLogs(store raftstore.Reader, first uint64, visit func(number uint64, row *evictedLog) bool) error {
	return scanRows(store, makeKey(prefixEvictedLog, first), []byte{prefixEvictedLog + 1}, func(key []byte, row *evictedLog) bool {
		return visit(binary.BigEndian.Uint64(key[1:]), row)
	})
}

// scanLaterLogs visits the logs that were evicted after number, and the resident ones. One scan covers both, so it misses none that moves.
func scanLaterLogs(store raftstore.Reader, number uint64, visit func(*Log)) error {
	var decodeErr error
	err := store.Scan(makeKey(prefixEvictedLog, number+1), []byte{prefixLog + 1}, func(key, data []byte) bool {
		var row evictedLog
		if key[0] == prefixLog {
			decodeErr = decodeRow(key, data, &row.Log)
		} else {
			decodeErr = decodeRow(key, data, &row)
		}
		visit(&row.Log)
		return decodeErr == nil
	})
	return errors.Join(err, decodeErr)
}

// markStored follows each read or write of a resident log's row. An idle log is never stale, because its last cut writes the row.
func (s *State) markStored(log *Log) {
	removeElement(&s.staleLogs, &log.staleElement)
	if removeElement(&s.idleLogs, &log.idleElement); len(log.Live) == 0 {
		log.idleElement = s.idleLogs.PushBack(log)
	}
}

func removeElement(owner *list.List, element **list.Element) {
	if *element != nil {
		owner.Remove(*element)
		*element = nil
	}
}

// SelectEvictions returns the agents of up to maxCount of the oldest idle logs, or nil if fewer than minIdleCount are idle.
func (s *State) SelectEvictions(minIdleCount, maxCount int) (agents []string) {
	if s.idleLogs.Len() < minIdleCount {
		return nil
	}
	for element := s.idleLogs.Front(); element != nil && len(agents) < maxCount; element = element.Next() {
		agents = append(agents, element.Value.(*Log).agent)
	}
	return agents
}

// CountLogs returns the number of agents that were ever opened.
func (s *State) CountLogs() uint64 { return uint64(s.lastLog) }

package state

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
)

// formatVersion covers the rows and the commands; see the package comment.
// Version 2 added the running hashes, 3 the term IDs, and 4 the checkpoints and the evicted logs.
// The rows and commands of earlier versions still decode.
const minFormatVersion, formatVersion = 1, 4

// The first byte of each key. Integers in keys are big-endian.
const (
	prefixCheckpoint     = 'a' // CheckpointState
	prefixAges           = 'b' // AgeClock
	prefixCut            = 'c' // cut number: protocol.Cut
	prefixOutage         = 'd' // RecordedOutage
	prefixTerm           = 'e' // term ID: the number of commands at its end
	prefixFormat         = 'f' // formatVersion
	prefixEvictions      = 'g' // EvictionCounters
	prefixNewestSegment  = 'h' // shard: its highest segment ID
	prefixEvictedName    = 'i' // agent: the number of its log's eviction
	prefixEvictedLog     = 'k' // eviction number: evictedLog. It must directly precede prefixLog.
	prefixLog            = 'l' // log ID: Log
	prefixCounters       = 'n' // counters
	prefixTrimPositions  = 'o' // attempt number, shard: TrimPositionList
	prefixFinishedPurges = 'p' // cluster.Purges
	prefixResult         = 'r' // ring index: requestResult
	prefixSegment        = 's' // shard, segment ID: protocol.SegmentState
	prefixTag            = 't' // name: position
	prefixSuspensions    = 'u' // agents.Rules
	prefixView           = 'v' // cluster.View
	prefixLoss           = 'x' // state.loss, as its bytes
)

// integerRow is a row that holds one integer.
type integerRow uint64

// Code implements codec.Value.
func (r *integerRow) Code(c *codec.Coder) { codec.Uint(c, r) }

func makeKey(prefix byte, number uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), prefix), number)
}

func makeSegmentKey(shard cluster.ShardID, id protocol.SegmentID) []byte {
	return binary.BigEndian.AppendUint64(makeKey(prefixSegment, uint64(shard)), id)
}

func makeTagKey(name string) []byte { return append([]byte{prefixTag}, name...) }

func (s *State) writeRow(store raftstore.Transaction, key []byte, value codec.Value) {
	s.rowBuffer = codec.Append(s.rowBuffer[:0], value)
	store.Set(key, s.rowBuffer)
}

// raiseFormatVersion precedes every command, because rows are always written in the current format.
func (s *State) raiseFormatVersion(store raftstore.Transaction) {
	if s.formatVersion != formatVersion {
		s.formatVersion = formatVersion
		s.writeRow(store, []byte{prefixFormat}, &s.formatVersion)
	}
}

func (s *State) writeLog(store raftstore.Transaction, log *Log) {
	s.writeRow(store, makeKey(prefixLog, uint64(log.ID)), log)
	s.markStored(log)
}

func (s *State) writeSegment(store raftstore.Transaction, written *Segment) {
	s.writeRow(store, makeSegmentKey(written.Shard, written.ID), &written.SegmentState)
}

func (s *State) writeCounters(store raftstore.Transaction) {
	s.writeRow(store, []byte{prefixCounters}, &s.Counters)
}

// readRow decodes the row at key, and leaves value unchanged if there is none.
func readRow(store raftstore.Reader, key []byte, value codec.Value) (bool, error) {
	data, found, err := store.Get(key)
	if err != nil || !found {
		return false, err
	}
	return true, decodeRow(key, data, value)
}

func decodeRow(key, data []byte, value codec.Value) error {
	if err := codec.Decode(data, value); err != nil {
		return fmt.Errorf("sequencer row %q: %w", key, err)
	}
	return nil
}

// scanRows decodes each row in [start, end) into a new value, until visit returns false.
func scanRows[T any, P interface {
	*T
	codec.Value
}](store raftstore.Reader, start, end []byte, visit func(key []byte, value *T) bool) error {
	var decodeErr error
	err := store.Scan(start, end, func(key, data []byte) bool {
		value := new(T)
		decodeErr = decodeRow(key, data, P(value))
		return decodeErr == nil && visit(key, value)
	})
	return errors.Join(err, decodeErr)
}

func scanPrefix[T any, P interface {
	*T
	codec.Value
}](store raftstore.Reader, prefix byte, visit func(suffix []byte, value *T)) error {
	return scanRows[T, P](store, []byte{prefix}, []byte{prefix + 1}, func(key []byte, value *T) bool {
		visit(key[1:], value)
		return true
	})
}

// ScanCuts visits the cuts from number first on, until visit returns false.
func ScanCuts(store raftstore.Reader, first uint64, visit func(cut *protocol.Cut) bool) error {
	return scanRows(store, makeKey(prefixCut, first), []byte{prefixCut + 1}, func(_ []byte, cut *protocol.Cut) bool {
		return visit(cut)
	})
}

// ScanSegments visits the stored segments from first on, by shard and then by ID, until visit returns false.
// The row of a live segment may lack its latest cuts.
func ScanSegments(store raftstore.Reader, first SegmentKey, visit func(stored *protocol.SegmentState) bool) error {
	start := makeSegmentKey(first.Shard, first.ID)
	return scanRows(store, start, []byte{prefixSegment + 1}, func(_ []byte, stored *protocol.SegmentState) bool { return visit(stored) })
}

// Load reads the state from store, which may be empty. replayedCutLimit bounds the cuts that the next load replays.
func Load(store raftstore.Reader, replayedCutLimit uint64) (*State, error) {
	s := New()
	s.replayedCutLimit = replayedCutLimit
	if found, err := readRow(store, []byte{prefixFormat}, &s.formatVersion); err != nil || !found {
		return s, err
	}
	if s.formatVersion < minFormatVersion || s.formatVersion > formatVersion {
		return nil, fmt.Errorf("the sequencer state has format version %d; this release reads versions %d to %d",
			s.formatVersion, minFormatVersion, formatVersion)
	}
	_, viewErr := readRow(store, []byte{prefixView}, s.View)
	_, countersErr := readRow(store, []byte{prefixCounters}, &s.Counters)
	_, checkpointErr := readRow(store, []byte{prefixCheckpoint}, &s.CheckpointState)
	_, agesErr := readRow(store, []byte{prefixAges}, &s.Ages)
	_, evictionsErr := readRow(store, []byte{prefixEvictions}, &s.EvictionCounters)
	_, suspensionsErr := readRow(store, []byte{prefixSuspensions}, &s.Suspensions)
	_, outageErr := readRow(store, []byte{prefixOutage}, &s.Outage)
	_, purgesErr := readRow(store, []byte{prefixFinishedPurges}, &s.FinishedPurges)
	loss, _, lossErr := store.Get([]byte{prefixLoss})
	s.Loss = string(loss)
	err := errors.Join(viewErr, countersErr, evictionsErr, lossErr, checkpointErr, agesErr, suspensionsErr, outageErr, purgesErr,
		scanPrefix(store, prefixTerm, func(termID []byte, count *integerRow) {
			s.Terms.setTermEnd(protocol.CommitPoint{TermID: binary.BigEndian.Uint64(termID), CommandCount: uint64(*count)})
		}),
		scanPrefix(store, prefixTrimPositions, s.addLoadedTrimPositions),
		scanPrefix(store, prefixLog, func(_ []byte, log *Log) { s.addLoadedLog(log) }),
		scanPrefix(store, prefixTag, func(name []byte, position *integerRow) { s.insertTag(string(name), uint64(*position)) }),
		scanPrefix(store, prefixResult, func(_ []byte, result *requestResult) { s.results.insert(*result) }),
		scanPrefix(store, prefixNewestSegment, func(shard []byte, id *integerRow) {
			s.NewestSegments[cluster.ShardID(binary.BigEndian.Uint64(shard))] = uint64(*id)
		}),
	)
	if err != nil {
		return nil, err
	}
	return s, ScanCuts(store, s.StoredCut+1, s.replayCut)
}

func (s *State) addLoadedLog(log *Log) {
	s.Logs[log.agent] = log
	s.markStored(log)
	for _, live := range log.Live {
		live.AgentLog = log
		s.addLiveSegment(live)
	}
}

// MakeInitialRows returns the store of a new cluster.
func MakeInitialRows(view *cluster.View) []protocol.Row {
	initial := view.Clone()
	initial.Version, initial.BootstrapVersion = 1, cluster.SupportedVersion
	version := integerRow(formatVersion)
	return []protocol.Row{
		{Key: []byte{prefixFormat}, Value: codec.Append(nil, &version)},
		{Key: []byte{prefixView}, Value: codec.Append(nil, initial)},
	}
}

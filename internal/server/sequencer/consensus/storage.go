package consensus

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
	"github.com/civet-labs/cutlog/internal/protocol"
)

// errDamaged is wrapped by errors that mean that stored data is wrong or missing.
var errDamaged = errors.New("the sequencer's data is damaged")

// Reader reads the application's ordered key-value store. An error means
// damage or an I/O failure; the storage has recorded it and the node stops.
type Reader interface {
	// Get returns the value of key, which the caller may keep but not modify.
	Get(key []byte) (value []byte, found bool, err error)
	// Scan visits the keys in [start, end) in ascending order until visit returns
	// false. A nil end is unbounded. The arguments of visit are valid only during
	// the call, and visit must not write to the store.
	Scan(start, end []byte, visit func(key, value []byte) bool) error
}

// Transaction is the store during Apply. Its reads see its writes, which become
// visible to other readers, and later durable, atomically with the applied index.
// Set and Delete copy their arguments. Keys must be non-empty and must not start
// with byte 0, which is reserved.
type Transaction interface {
	Reader
	Set(key, value []byte)
	Delete(key []byte)
}

// Storage is a log, and a store that holds
// the result of a prefix of it. Its Reader sees applied entries.
type Storage interface {
	Reader
	// loadLog returns the flushed log. A Node calls it once.
	loadLog() logImage
	// appendRecord flushes record after all earlier ones, then completes with done.
	appendRecord(record *logRecord, done func())
	// truncateLog allows the entries before index to be deleted.
	truncateLog(index uint64)
	// runTask runs work in the background, after all earlier tasks, then
	// completes with done, which may be nil.
	runTask(work func() error, done func())
	// takeCompletions returns the done functions that are due, or the storage's failure.
	takeCompletions() ([]func(), error)
	getStore() store
	// createStore returns an empty store for a snapshot. Only a task may call it.
	createStore() (store, error)
	// switchStore makes next the store that getStore and the Reader use.
	switchStore(next store)
}

// store is an ordered key-value store without a log of its own. A crash keeps a
// prefix of its transactions, which includes those before the last flush.
type store interface {
	Reader
	// getGeneration distinguishes the stores of one Storage.
	getGeneration() uint64
	update(write func(Transaction) error) error
	// openView returns the current rows, unaffected by later transactions.
	openView() storeView
	flush() error
	destroy() error
}

type storeView interface {
	Scan(start, end []byte, visit func(key, value []byte) bool) error
	close() error
}

var (
	appliedStateKey     = []byte("\x00applied")
	firstApplicationKey = []byte{1}
)

// skipReservedKeys raises the start of an application's scan above the reserved keys.
func skipReservedKeys(start []byte) []byte {
	if bytes.Compare(start, firstApplicationKey) < 0 {
		return firstApplicationKey
	}
	return start
}

// appliedState is written in every transaction, so it always describes the store's other rows.
type appliedState struct {
	entry      protocol.EntryID
	membership protocol.Membership
}

func (s *appliedState) Code(c *codec.Coder) {
	s.entry.Code(c)
	s.membership.Code(c)
}

func readAppliedState(reader Reader) (state appliedState, err error) {
	value, found, err := reader.Get(appliedStateKey)
	if err != nil || !found {
		return state, err
	}
	if err := codec.Decode(value, &state); err != nil {
		return state, fmt.Errorf("%w: applied state: %w", errDamaged, err)
	}
	return state, nil
}

func writeRows(target store, rows []protocol.Row) error {
	return target.update(func(transaction Transaction) error {
		for _, row := range rows {
			transaction.Set(row.Key, row.Value)
		}
		return nil
	})
}

// writeInitialState fills the store of a first voter, and returns its first log
// record. The state counts as a snapshot at index 1, so that a member with an
// empty log always receives a snapshot.
func writeInitialState(target store, voters []cluster.NodeID, rows []protocol.Row) (*logRecord, error) {
	state := appliedState{
		entry:      protocol.EntryID{Term: 1, Index: 1},
		membership: protocol.Membership{Index: 1, Voters: slices.Sorted(slices.Values(voters))},
	}
	err := writeRows(target, append(slices.Clip(rows), protocol.Row{Key: appliedStateKey, Value: codec.Append(nil, &state)}))
	if err != nil {
		return nil, err
	}
	record := &logRecord{logState: logState{term: 1, commit: 1, generation: target.getGeneration()}, snapshot: state.entry}
	return record, target.flush()
}

// logState is Raft's hard state, and the generation of the store that belongs to the log.
type logState struct {
	term, vote, commit uint64
	generation         uint64
}

// logRecord is one atomic write to the log.
type logRecord struct {
	logState
	// snapshot, if its index is not 0, discards the log and restarts it there.
	// This write is what installs a snapshot's store.
	snapshot protocol.EntryID
	// entries replace the log from their first index on.
	entries []*raftpb.Entry
}

func (r *logRecord) Code(c *codec.Coder) {
	codec.Uint(c, &r.term)
	codec.Uint(c, &r.vote)
	codec.Uint(c, &r.commit)
	codec.Uint(c, &r.generation)
	r.snapshot.Code(c)
	codec.Slice(c, &r.entries, codeEntry)
}

func codeEntry(c *codec.Coder, field **raftpb.Entry) {
	id, entryType, data := getEntryID(*field), uint8((*field).GetType()), (*field).GetData()
	id.Code(c)
	codec.Uint(c, &entryType)
	c.Bytes(&data)
	if c.IsDecoding() {
		*field = &raftpb.Entry{Term: &id.Term, Index: &id.Index, Type: raftpb.EntryType(entryType).Enum(), Data: data}
	}
}

func getEntryID(entry *raftpb.Entry) protocol.EntryID {
	return protocol.EntryID{Term: entry.GetTerm(), Index: entry.GetIndex()}
}

// getLastEntry returns where the log ends after r; the index is 0 if r does not change that.
func (r *logRecord) getLastEntry() protocol.EntryID {
	if len(r.entries) > 0 {
		return getEntryID(r.entries[len(r.entries)-1])
	}
	return r.snapshot
}

// logImage is the result of a sequence of records.
type logImage struct {
	logState
	// base is the entry before entries[0].
	base    protocol.EntryID
	entries []*raftpb.Entry
}

// replayRecord applies record. The oldest records may have been deleted, so
// entries that do not connect to an earlier base supply a new one.
func (l *logImage) replayRecord(record *logRecord) error {
	l.logState = record.logState
	if record.snapshot.Index != 0 {
		l.base, l.entries = record.snapshot, nil
	}
	if len(record.entries) == 0 {
		return nil
	}
	first := record.entries[0].GetIndex()
	for offset, entry := range record.entries {
		if index := entry.GetIndex(); index < first || index != first+uint64(offset) {
			return fmt.Errorf("%w: entry %d is at offset %d of a record that starts at entry %d", errDamaged, index, offset, first)
		}
	}
	switch {
	case l.base.Index == 0 || first <= l.base.Index:
		l.base, l.entries = getEntryID(record.entries[0]), slices.Clone(record.entries[1:])
	case first > l.getLastEntry().Index+1:
		return fmt.Errorf("%w: entry %d follows entry %d", errDamaged, first, l.getLastEntry().Index)
	default:
		l.entries = append(l.entries[:first-l.base.Index-1], record.entries...)
	}
	return nil
}

func (l *logImage) getLastEntry() protocol.EntryID {
	return (&logRecord{snapshot: l.base, entries: l.entries}).getLastEntry()
}

// checkContains verifies that the log continues a store whose last applied entry is applied.
func (l *logImage) checkContains(applied protocol.EntryID) error {
	last := l.getLastEntry().Index
	isInRange := l.base.Index <= applied.Index && applied.Index <= last && l.commit <= last
	if isInRange && (applied == l.base || applied.Index > l.base.Index && getEntryID(l.entries[applied.Index-l.base.Index-1]) == applied) {
		return nil
	}
	return fmt.Errorf("%w: the log of entries %d to %d, committed through %d, lacks the store's entry %d of term %d",
		errDamaged, l.base.Index, last, l.commit, applied.Index, applied.Term)
}

type queuedRecord struct {
	record *logRecord
	done   func()
}

type task struct {
	work func() error
	done func()
}

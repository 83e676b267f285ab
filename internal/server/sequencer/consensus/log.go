package consensus

import (
	"cmp"
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
)

const (
	// checkpointBytes bounds the commands that a restart applies again.
	checkpointBytes = 8 << 20
	// retainedBytes bounds the applied entries kept for any member, and
	// catchUpBytes those kept for a member that is catching up.
	retainedBytes = 32 << 20
	catchUpBytes  = 512 << 20
	// entryOverheadBytes approximates the memory of a raftpb.Entry without its data.
	entryOverheadBytes = 128
	// maxWaitingResponses bounds the memory of a follower whose disk is stuck.
	maxWaitingResponses = 1 << 14
)

// logWriter tracks the log between Raft and the Storage. Its cache starts no later than checkpointIndex+1.
type logWriter struct {
	config *Config
	// cache holds the retained entries, flushed or not, so Raft never reads the disk.
	cache *raft.MemoryStorage
	// appliedSizes has the data sizes of the applied entries in cache, oldest first. Reading
	// them from the entries would cost a CPU cache miss each, and stall the node at every checkpoint.
	appliedSizes []int
	state        raftstore.LogState
	// writes lists the unflushed records, oldest first.
	writes           []*logWrite
	waitingResponses int
	flushedTerm      uint64
	flushedLast      protocol.EntryID

	// checkpointIndex is an entry whose effects the store has flushed.
	checkpointIndex     uint64
	uncheckpointedBytes int
	isCheckpointing     bool
}

type logWrite struct {
	record    raftstore.LogRecord
	responses []*raftpb.Message
	startTime time.Duration
	// quorumLatency is how long the other voters took to commit the record, or 0.
	quorumLatency time.Duration
	// store is the snapshot that the record installs, or nil.
	store raftstore.Store
}

func (l *logWriter) isBacklogged() bool { return l.waitingResponses > maxWaitingResponses }

// raftStorage is the raft.Storage of a Node.
type raftStorage struct {
	*raft.MemoryStorage
	node *Node
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.node.log.state
	return &raftpb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit}, buildConfState(s.node.applied.Membership), nil
}

// Snapshot returns only metadata: startTransfer streams the rows.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) { return buildSnapshot(s.node.applied), nil }

func buildSnapshot(state raftstore.AppliedState) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: &state.Entry.Index, Term: &state.Entry.Term, ConfState: buildConfState(state.Membership),
	}}
}

func (l *logWriter) loadLog(config *Config, applied protocol.EntryID) error {
	image := config.Storage.LoadLog()
	if err := image.CheckContains(applied); err != nil {
		return err
	}
	image.Commit = max(image.Commit, applied.Index)
	*l = logWriter{
		config:          config,
		cache:           raft.NewMemoryStorage(),
		state:           image.LogState,
		flushedTerm:     image.Term,
		flushedLast:     image.GetLastEntry(),
		checkpointIndex: applied.Index,
	}
	if err := l.cache.ApplySnapshot(buildSnapshot(raftstore.AppliedState{Entry: image.Base})); err != nil {
		return err
	}
	for _, entry := range image.Entries[:applied.Index-image.Base.Index] {
		l.appliedSizes = append(l.appliedSizes, len(entry.GetData()))
	}
	return l.cache.Append(image.Entries)
}

// writeLog handles a MsgStorageAppend. A change of only the commit index is not
// written: it is part of the next record, and a restart learns it from the leader.
func (n *Node) writeLog(message *raftpb.Message, mustFlush bool) {
	if mustFlush || message.GetSnapshot() != nil {
		n.appendRecord(message)
	}
	if !n.log.holdResponses(message.GetResponses()) {
		for _, response := range message.GetResponses() {
			n.deliverMessage(response)
		}
	}
}

// holdResponses keeps responses until the newest write is flushed. It returns false if all writes are.
func (l *logWriter) holdResponses(responses []*raftpb.Message) bool {
	if len(l.writes) == 0 {
		return false
	}
	last := l.writes[len(l.writes)-1]
	last.responses = append(last.responses, responses...)
	l.waitingResponses += len(responses)
	return true
}

// appendRecord writes the hard state, with the snapshot and entries of message, which may be nil.
func (n *Node) appendRecord(message *raftpb.Message) {
	write := &logWrite{startTime: n.timers.clock}
	if message.GetSnapshot() != nil {
		write.store, n.applied = n.snapshotReceiver.beginInstall()
		write.record.Snapshot = n.applied.Entry
	}
	n.recordError(n.log.startWrite(write, message, n.completeOldestWrite))
}

func (l *logWriter) startWrite(write *logWrite, message *raftpb.Message, done func()) (err error) {
	if write.store != nil {
		l.state.Generation, l.appliedSizes = write.store.GetGeneration(), nil
		err = l.cache.ApplySnapshot(message.GetSnapshot())
	}
	write.record.LogState, write.record.Entries = l.state, message.GetEntries()
	l.writes = append(l.writes, write)
	l.config.Storage.AppendRecord(&write.record, done)
	return cmp.Or(err, l.cache.Append(message.GetEntries()))
}

// popFlushedWrite removes the oldest write, which the storage has flushed.
func (l *logWriter) popFlushedWrite() *logWrite {
	write := l.writes[0]
	l.writes[0] = nil
	l.writes = l.writes[1:]
	l.waitingResponses -= len(write.responses)
	l.flushedTerm = write.record.Term
	if last := write.record.GetLastEntry(); last.Index != 0 {
		l.flushedLast = last
	}
	return write
}

func (l *logWriter) recordApplied(entry *raftpb.Entry) {
	l.uncheckpointedBytes += len(entry.GetData())
	l.appliedSizes = append(l.appliedSizes, len(entry.GetData()))
}

func (n *Node) completeOldestWrite() {
	write := n.log.popFlushedWrite()
	if write.record.GetLastEntry().Index == 0 {
		n.timers.postponeElection(write.record.Vote != raft.None)
	}
	if write.store != nil {
		n.completeInstall(write.store, write.record.Snapshot.Index)
	}
	for _, response := range write.responses {
		n.deliverMessage(response)
	}
}

// listEntries returns the cached entries from index first on.
func (l *logWriter) listEntries(first uint64) ([]*raftpb.Entry, error) {
	last, _ := l.cache.LastIndex() // raft.MemoryStorage cannot fail here
	if first > last {
		return nil, nil
	}
	return l.cache.Entries(first, last+1, math.MaxUint64)
}

// ListUnappliedCommands returns the commands at the end of the log, committed or not, without those of membership changes.
func (n *Node) ListUnappliedCommands() (commands [][]byte) {
	entries, err := n.log.listEntries(n.applied.Entry.Index + 1)
	n.recordError(err)
	for _, entry := range entries {
		if entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) > 0 {
			commands = append(commands, entry.GetData())
		}
	}
	return commands
}

// startCheckpoint flushes the store in the background when enough has been applied, then truncates the log.
func (n *Node) startCheckpoint() {
	index := n.applied.Entry.Index
	isDue := index-n.log.checkpointIndex > n.config.RetainedEntries/4 || n.log.uncheckpointedBytes > checkpointBytes
	if !isDue || n.log.isCheckpointing || n.snapshotReceiver.installCount > 0 || n.err != nil {
		return
	}
	n.log.isCheckpointing, n.log.uncheckpointedBytes = true, 0
	n.config.Storage.RunTask(n.config.Storage.GetStore().Flush, func() {
		n.log.isCheckpointing = false
		if n.snapshotReceiver.installCount == 0 {
			n.log.checkpointIndex = max(n.log.checkpointIndex, index)
			n.recordError(n.log.truncateLog(n.findOldestNeededIndex))
		}
	})
}

// truncateLog drops the checkpointed entries that are no longer retained.
func (l *logWriter) truncateLog(findOldestNeededIndex func(firstIndex uint64) uint64) error {
	first, _ := l.cache.FirstIndex() // raft.MemoryStorage cannot fail here
	base, neededIndex, byteCount := l.checkpointIndex, findOldestNeededIndex(first), 0
	for ; base >= first; base-- {
		byteCount += l.appliedSizes[base-first] + entryOverheadBytes
		isRetained := l.checkpointIndex-base < l.config.RetainedEntries && byteCount < retainedBytes
		if !isRetained && (base <= neededIndex || byteCount > catchUpBytes) {
			l.appliedSizes = l.appliedSizes[base-first+1:]
			l.config.Storage.TruncateLog(base)
			return l.cache.Compact(base)
		}
	}
	return nil
}

// findOldestNeededIndex returns the lowest entry from which a responsive member
// continues. Without it, a member whose snapshot takes longer than the
// retention would need another snapshot for ever.
func (n *Node) findOldestNeededIndex(firstIndex uint64) uint64 {
	oldest := uint64(math.MaxUint64)
	if n.role != raft.StateLeader {
		return oldest
	}
	n.raw.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if index := max(progress.Match, progress.PendingSnapshot); index+1 >= firstIndex && n.timers.isResponsive(cluster.NodeID(id)) {
			oldest = min(oldest, index)
		}
	})
	return oldest
}

// isDiskSlow reports whether the leader's oldest write has outlasted the election
// timeout although the other voters committed it much sooner.
func (l *logWriter) isDiskSlow(clock time.Duration) bool {
	if len(l.writes) == 0 {
		return false
	}
	write := l.writes[0]
	age := clock - write.startTime
	if write.quorumLatency == 0 && write.record.GetLastEntry().Index <= l.state.Commit {
		write.quorumLatency = age
	}
	return write.quorumLatency > 0 && age > max(electionTimeout, slowDiskRatio*write.quorumLatency)
}

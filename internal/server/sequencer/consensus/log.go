package consensus

import (
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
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

// logWriter tracks the log between Raft and the Storage.
type logWriter struct {
	// cache holds the retained entries, flushed or not, so Raft never reads the disk.
	cache *raft.MemoryStorage
	// appliedSizes has the data sizes of the applied entries in cache, oldest first. Reading
	// them from the entries would cost a CPU cache miss each, and stall the node at every checkpoint.
	appliedSizes []int
	state        logState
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
	record    logRecord
	responses []*raftpb.Message
	startTime time.Duration
	// quorumLatency is how long the other voters took to commit the record, or 0.
	quorumLatency time.Duration
	// store is the snapshot that the record installs, or nil.
	store store
}

func (l *logWriter) isBacklogged() bool { return l.waitingResponses > maxWaitingResponses }

// raftStorage is the raft.Storage of a Node.
type raftStorage struct {
	*raft.MemoryStorage
	node *Node
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.node.log.state
	return &raftpb.HardState{Term: &state.term, Vote: &state.vote, Commit: &state.commit}, buildConfState(s.node.applied.membership), nil
}

// Snapshot returns only metadata: startTransfer streams the rows.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) { return buildSnapshot(s.node.applied), nil }

func buildSnapshot(state appliedState) *raftpb.Snapshot {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		Index: &state.entry.Index, Term: &state.entry.Term, ConfState: buildConfState(state.membership),
	}}
}

func (n *Node) loadLog() error {
	image := n.config.Storage.loadLog()
	if err := image.checkContains(n.applied.entry); err != nil {
		return err
	}
	image.commit = max(image.commit, n.applied.entry.Index)
	n.log = logWriter{
		cache:           raft.NewMemoryStorage(),
		state:           image.logState,
		flushedTerm:     image.term,
		flushedLast:     image.getLastEntry(),
		checkpointIndex: n.applied.entry.Index,
	}
	if err := n.log.cache.ApplySnapshot(buildSnapshot(appliedState{entry: image.base})); err != nil {
		return err
	}
	for _, entry := range image.entries[:n.applied.entry.Index-image.base.Index] {
		n.log.appliedSizes = append(n.log.appliedSizes, len(entry.GetData()))
	}
	return n.log.cache.Append(image.entries)
}

// writeLog handles a MsgStorageAppend. A change of only the commit index is not
// written: it is part of the next record, and a restart learns it from the leader.
func (n *Node) writeLog(message *raftpb.Message, mustFlush bool) {
	if mustFlush || message.GetSnapshot() != nil {
		n.appendRecord(message)
	}
	if len(n.log.writes) == 0 {
		for _, response := range message.GetResponses() {
			n.deliverMessage(response)
		}
		return
	}
	last := n.log.writes[len(n.log.writes)-1]
	last.responses = append(last.responses, message.GetResponses()...)
	n.log.waitingResponses += len(message.GetResponses())
}

// appendRecord writes the hard state, with the snapshot and entries of message, which may be nil.
func (n *Node) appendRecord(message *raftpb.Message) {
	write := &logWrite{startTime: n.timers.clock}
	if snapshot := message.GetSnapshot(); snapshot != nil {
		write.store = n.beginInstall()
		write.record.snapshot = n.applied.entry
		n.log.state.generation = write.store.getGeneration()
		n.recordError(n.log.cache.ApplySnapshot(snapshot))
		n.log.appliedSizes = nil
	}
	write.record.logState, write.record.entries = n.log.state, message.GetEntries()
	n.recordError(n.log.cache.Append(message.GetEntries()))
	n.log.writes = append(n.log.writes, write)
	n.config.Storage.appendRecord(&write.record, n.completeOldestWrite)
}

func (n *Node) completeOldestWrite() {
	write := n.log.writes[0]
	n.log.writes[0] = nil
	n.log.writes = n.log.writes[1:]
	n.log.waitingResponses -= len(write.responses)
	n.log.flushedTerm = write.record.term
	if last := write.record.getLastEntry(); last.Index != 0 {
		n.log.flushedLast = last
	} else {
		n.postponeElection(write.record.vote != raft.None)
	}
	if write.store != nil {
		n.completeInstall(write.store, write.record.snapshot.Index)
	}
	for _, response := range write.responses {
		n.deliverMessage(response)
	}
}

// listEntries returns the cached entries from index first on.
func (n *Node) listEntries(first uint64) []*raftpb.Entry {
	last, _ := n.log.cache.LastIndex() // raft.MemoryStorage cannot fail here
	if first > last {
		return nil
	}
	entries, err := n.log.cache.Entries(first, last+1, math.MaxUint64)
	n.recordError(err)
	return entries
}

// startCheckpoint flushes the store in the background when enough has been applied, then truncates the log.
func (n *Node) startCheckpoint() {
	index := n.applied.entry.Index
	isDue := index-n.log.checkpointIndex > n.config.RetainedEntries/4 || n.log.uncheckpointedBytes > checkpointBytes
	if !isDue || n.log.isCheckpointing || n.snapshots.installCount > 0 || n.err != nil {
		return
	}
	n.log.isCheckpointing, n.log.uncheckpointedBytes = true, 0
	n.config.Storage.runTask(n.config.Storage.getStore().flush, func() {
		n.log.isCheckpointing = false
		if n.snapshots.installCount == 0 {
			n.log.checkpointIndex = max(n.log.checkpointIndex, index)
			n.truncateLog()
		}
	})
}

// truncateLog drops the checkpointed entries that are no longer retained.
func (n *Node) truncateLog() {
	first, _ := n.log.cache.FirstIndex() // raft.MemoryStorage cannot fail here
	base, neededIndex, byteCount := n.log.checkpointIndex, n.findOldestNeededIndex(first), 0
	for ; base >= first; base-- {
		byteCount += n.log.appliedSizes[base-first] + entryOverheadBytes
		isRetained := n.log.checkpointIndex-base < n.config.RetainedEntries && byteCount < retainedBytes
		if !isRetained && (base <= neededIndex || byteCount > catchUpBytes) {
			n.recordError(n.log.cache.Compact(base))
			n.log.appliedSizes = n.log.appliedSizes[base-first+1:]
			n.config.Storage.truncateLog(base)
			return
		}
	}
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

package consensus

import (
	"bytes"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/protocol"
	"github.com/civet-labs/cutlog/internal/server/sequencer/raftstore"
)

// A snapshot is a stream of the leader's store, one chunk at a time, so memory
// is bounded. The follower writes it to a new store, and tells Raft only when
// that is complete and flushed. One log record then installs it.
const (
	defaultChunkBytes = 1 << 20
	// A chunk is sent again after chunkRetryInterval, then at doubling intervals.
	chunkRetryInterval = 100 * time.Millisecond
	// transferTimeout without a response ends a transfer. A slow disk does not: a new transfer would only repeat its work.
	transferTimeout = 10 * time.Second
)

// snapshotSender streams a leader's store. It has at most one transfer for each member.
type snapshotSender struct {
	config *Config
	clocks *clocks
	raw    *raft.RawNode

	outgoing   []*outgoingTransfer
	lastSerial uint64
}

// snapshotReceiver writes the newest transfer to a new store, one chunk at a time.
type snapshotReceiver struct {
	config *Config
	// handleComplete takes the last chunk of incoming, once its store is flushed.
	handleComplete func(peer cluster.NodeID, chunk *protocol.SnapshotChunk)

	incoming *incomingTransfer
	// installCount counts unflushed records that install a snapshot. Until it is
	// 0, Node.applied is ahead of the store.
	installCount int
}

type outgoingTransfer struct {
	to   cluster.NodeID
	view raftstore.StoreView
	// chunk is the last one sent, or nil while the next is being read.
	chunk         *protocol.SnapshotChunk
	firstSendTime time.Duration
	deadline      time.Duration
	retryTime     time.Duration
}

type incomingTransfer struct {
	id         protocol.TransferID
	nextNumber uint64
	isWriting  bool
	// store belongs to the storage's tasks until the last chunk is written.
	store raftstore.Store
	state raftstore.AppliedState
}

// startTransfer handles a MsgSnap from Raft, which accepts a snapshot newer than the one it asked for.
func (s *snapshotSender) startTransfer(message *raftpb.Message, applied raftstore.AppliedState) {
	transfer := &outgoingTransfer{to: cluster.NodeID(message.GetTo()), view: s.config.Storage.GetStore().OpenView()}
	s.closeTransfers(func(other *outgoingTransfer) bool { return other.to == transfer.to })
	s.outgoing = append(s.outgoing, transfer)
	s.lastSerial++
	s.config.Logger.Info("sending a Raft snapshot", "to", transfer.to, "index", applied.Entry.Index)
	s.sendNextChunk(transfer, nil, &protocol.SnapshotChunk{
		Transfer:   protocol.TransferID{Term: message.GetTerm(), Serial: s.lastSerial},
		Applied:    applied.Entry,
		Membership: applied.Membership,
	})
}

// sendNextChunk fills chunk with the rows from key start on, and sends it.
func (s *snapshotSender) sendNextChunk(transfer *outgoingTransfer, start []byte, chunk *protocol.SnapshotChunk) {
	transfer.chunk = nil
	remainingBytes := s.config.chunkBytes
	s.config.Storage.RunTask(func() error {
		err := transfer.view.Scan(start, nil, func(key, value []byte) bool {
			chunk.Rows = append(chunk.Rows, protocol.Row{Key: bytes.Clone(key), Value: bytes.Clone(value)})
			remainingBytes -= len(key) + len(value) + raftstore.RowOverheadBytes
			return remainingBytes > 0
		})
		chunk.IsLast = remainingBytes > 0
		return err
	}, func() {
		transfer.chunk, transfer.firstSendTime, transfer.deadline = chunk, s.clocks.clock, s.clocks.clock+transferTimeout
		s.transmitChunk(transfer)
	})
}

func (s *snapshotSender) transmitChunk(transfer *outgoingTransfer) {
	transfer.retryTime = s.clocks.clock + min(max(chunkRetryInterval, s.clocks.clock-transfer.firstSendTime), transferTimeout/3)
	s.config.send(transfer.to, transfer.chunk)
}

func (s *snapshotSender) handleChunkAcknowledgement(peer cluster.NodeID, message *protocol.AcknowledgeChunk) {
	for _, transfer := range s.outgoing {
		sent := transfer.chunk
		if transfer.to != peer || sent == nil || sent.Transfer != message.Transfer || sent.Number != message.Number {
			continue
		}
		if message.IsWriting {
			transfer.deadline = s.clocks.clock + transferTimeout
		} else if !sent.IsLast {
			next := *sent
			next.Number, next.Rows = sent.Number+1, nil
			s.sendNextChunk(transfer, append(slices.Clip(sent.Rows[len(sent.Rows)-1].Key), 0), &next)
		}
	}
}

func (s *snapshotSender) tickSnapshots() {
	s.closeTransfers(func(transfer *outgoingTransfer) bool {
		if transfer.chunk == nil {
			return false
		}
		if s.clocks.clock > transfer.deadline {
			s.raw.ReportSnapshot(uint64(transfer.to), raft.SnapshotFailure)
		}
		return !s.needsSnapshot(transfer.to)
	})
	for _, transfer := range s.outgoing {
		if transfer.chunk != nil && s.clocks.clock >= transfer.retryTime {
			s.transmitChunk(transfer)
		}
	}
}

func (s *snapshotSender) needsSnapshot(member cluster.NodeID) (isNeeded bool) {
	s.raw.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isNeeded = isNeeded || id == uint64(member) && progress.State == tracker.StateSnapshot
	})
	return isNeeded
}

func (s *snapshotSender) closeTransfers(shouldClose func(*outgoingTransfer) bool) {
	s.outgoing = slices.DeleteFunc(s.outgoing, func(transfer *outgoingTransfer) bool {
		isClosed := shouldClose(transfer)
		if isClosed {
			s.config.Storage.RunTask(transfer.view.Close, nil)
		}
		return isClosed
	})
}

// cancelTransfers ends the transfers that a change of leadership has made obsolete.
func (n *Node) cancelTransfers() {
	n.snapshotSender.closeTransfers(func(*outgoingTransfer) bool { return true })
	if incoming := n.snapshotReceiver.incoming; incoming != nil && incoming.id.Term < n.log.state.Term {
		n.snapshotReceiver.discardIncoming()
	}
}

func (r *snapshotReceiver) discardIncoming() {
	if incoming := r.incoming; incoming != nil {
		r.incoming = nil
		r.config.Storage.RunTask(func() error { return incoming.store.Destroy() }, nil)
	}
}

func (n *Node) handleChunk(peer cluster.NodeID, chunk *protocol.SnapshotChunk) {
	// Heartbeats bring a new leader's term; its chunks are sent again.
	if !n.gate.hasPassed || chunk.Transfer.Term != n.log.state.Term {
		return
	}
	if chunk.Applied.Index <= n.log.state.Commit {
		n.stepSnapshot(peer, chunk) // Raft only acknowledges it
		if n.snapshotReceiver.installCount > 0 {
			n.snapshotReceiver.reportWriting(peer, chunk)
		}
		return
	}
	n.snapshotReceiver.acceptChunk(peer, chunk)
}

func (r *snapshotReceiver) acceptChunk(peer cluster.NodeID, chunk *protocol.SnapshotChunk) {
	incoming := r.incoming
	if chunk.Number == 0 && (incoming == nil || incoming.id.Serial < chunk.Transfer.Serial) {
		r.discardIncoming()
		incoming = &incomingTransfer{id: chunk.Transfer, state: raftstore.AppliedState{Entry: chunk.Applied, Membership: chunk.Membership}}
		r.incoming = incoming
	}
	switch {
	case incoming == nil || incoming.id != chunk.Transfer:
	case incoming.isWriting:
		r.reportWriting(peer, chunk)
	case chunk.Number == incoming.nextNumber:
		r.writeChunk(peer, incoming, chunk)
	case chunk.Number < incoming.nextNumber:
		r.config.send(peer, &protocol.AcknowledgeChunk{Transfer: chunk.Transfer, Number: chunk.Number})
	}
}

func (r *snapshotReceiver) reportWriting(peer cluster.NodeID, chunk *protocol.SnapshotChunk) {
	r.config.send(peer, &protocol.AcknowledgeChunk{Transfer: chunk.Transfer, Number: chunk.Number, IsWriting: true})
}

func (r *snapshotReceiver) writeChunk(peer cluster.NodeID, incoming *incomingTransfer, chunk *protocol.SnapshotChunk) {
	incoming.isWriting = true
	r.config.Storage.RunTask(func() (err error) {
		if chunk.Number == 0 {
			if incoming.store, err = r.config.Storage.CreateStore(); err != nil {
				return err
			}
		}
		if err := raftstore.WriteRows(incoming.store, chunk.Rows); err != nil || !chunk.IsLast {
			return err
		}
		return incoming.store.Flush()
	}, func() {
		incoming.isWriting = false
		incoming.nextNumber++
		if !chunk.IsLast {
			r.config.send(peer, &protocol.AcknowledgeChunk{Transfer: chunk.Transfer, Number: chunk.Number})
		} else if r.incoming == incoming {
			r.handleComplete(peer, chunk)
			r.discardIncoming()
		}
	})
}

func (n *Node) offerSnapshot(peer cluster.NodeID, chunk *protocol.SnapshotChunk) {
	// Entries that Raft has already handed out belong to the old store.
	n.handleAllReadies()
	n.stepSnapshot(peer, chunk)
	n.handleAllReadies() // calls beginInstall if Raft accepts the snapshot
}

func (n *Node) stepSnapshot(peer cluster.NodeID, chunk *protocol.SnapshotChunk) {
	n.observeLeaderContact(peer, chunk.Transfer.Term)
	n.stepRaft(&raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: new(uint64(peer)), To: new(uint64(n.config.Self)), Term: new(chunk.Transfer.Term),
		Snapshot: buildSnapshot(raftstore.AppliedState{Entry: chunk.Applied, Membership: chunk.Membership}),
	})
}

// beginInstall returns the store of the snapshot that Raft has accepted. Raft
// applies nothing until its log record is flushed.
func (r *snapshotReceiver) beginInstall() (raftstore.Store, raftstore.AppliedState) {
	incoming := r.incoming
	r.incoming = nil
	r.installCount++
	return incoming.store, incoming.state
}

func (n *Node) completeInstall(installed raftstore.Store, index uint64) {
	previous := n.config.Storage.GetStore()
	n.config.Storage.SwitchStore(installed)
	n.config.Storage.RunTask(previous.Destroy, nil)
	n.config.Storage.TruncateLog(index)
	n.snapshotReceiver.installCount--
	n.log.checkpointIndex = index
	n.config.Logger.Info("installed a Raft snapshot", "index", index)
	n.recordError(n.config.Application.Restore(n.config.Storage))
}

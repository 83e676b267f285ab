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
)

// A snapshot is a stream of the leader's store, one chunk at a time, so memory
// is bounded. The follower writes it to a new store, and tells Raft only when
// that is complete and flushed. One log record then installs it.
const (
	defaultChunkBytes = 1 << 20
	rowOverheadBytes  = 48
	// A chunk is sent again after chunkRetryInterval, then at doubling intervals.
	chunkRetryInterval = 100 * time.Millisecond
	// transferTimeout without a response ends a transfer. A slow disk does not: a new transfer would only repeat its work.
	transferTimeout = 10 * time.Second
)

type snapshotTransfers struct {
	outgoing   []*outgoingTransfer
	lastSerial uint64
	incoming   *incomingTransfer
	// installCount counts unflushed records that install a snapshot. Until it is
	// 0, Node.applied is ahead of the store.
	installCount int
}

type outgoingTransfer struct {
	to   cluster.NodeID
	view storeView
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
	store store
	state appliedState
}

// startTransfer handles a MsgSnap from Raft, which accepts a snapshot newer than the one it asked for.
func (n *Node) startTransfer(message *raftpb.Message) {
	if n.role != raft.StateLeader || message.GetTerm() != n.log.state.term {
		return
	}
	transfer := &outgoingTransfer{to: cluster.NodeID(message.GetTo()), view: n.config.Storage.getStore().openView()}
	n.closeTransfers(func(other *outgoingTransfer) bool { return other.to == transfer.to })
	n.snapshots.outgoing = append(n.snapshots.outgoing, transfer)
	n.snapshots.lastSerial++
	n.config.Logger.Info("sending a Raft snapshot", "to", transfer.to, "index", n.applied.entry.Index)
	n.sendNextChunk(transfer, nil, &protocol.SnapshotChunk{
		Transfer:   protocol.TransferID{Term: message.GetTerm(), Serial: n.snapshots.lastSerial},
		Applied:    n.applied.entry,
		Membership: n.applied.membership,
	})
}

// sendNextChunk fills chunk with the rows from key start on, and sends it.
func (n *Node) sendNextChunk(transfer *outgoingTransfer, start []byte, chunk *protocol.SnapshotChunk) {
	transfer.chunk = nil
	remainingBytes := n.config.chunkBytes
	n.config.Storage.runTask(func() error {
		err := transfer.view.Scan(start, nil, func(key, value []byte) bool {
			chunk.Rows = append(chunk.Rows, Row{Key: bytes.Clone(key), Value: bytes.Clone(value)})
			remainingBytes -= len(key) + len(value) + rowOverheadBytes
			return remainingBytes > 0
		})
		chunk.IsLast = remainingBytes > 0
		return err
	}, func() {
		transfer.chunk, transfer.firstSendTime, transfer.deadline = chunk, n.timers.clock, n.timers.clock+transferTimeout
		n.transmitChunk(transfer)
	})
}

func (n *Node) transmitChunk(transfer *outgoingTransfer) {
	transfer.retryTime = n.timers.clock + min(max(chunkRetryInterval, n.timers.clock-transfer.firstSendTime), transferTimeout/3)
	n.send(transfer.to, transfer.chunk)
}

func (n *Node) handleChunkAcknowledgement(peer cluster.NodeID, message *protocol.AcknowledgeChunk) {
	for _, transfer := range n.snapshots.outgoing {
		sent := transfer.chunk
		if transfer.to != peer || sent == nil || sent.Transfer != message.Transfer || sent.Number != message.Number {
			continue
		}
		if message.IsWriting {
			transfer.deadline = n.timers.clock + transferTimeout
		} else if !sent.IsLast {
			next := *sent
			next.Number, next.Rows = sent.Number+1, nil
			n.sendNextChunk(transfer, append(slices.Clip(sent.Rows[len(sent.Rows)-1].Key), 0), &next)
		}
	}
}

func (n *Node) tickSnapshots() {
	n.closeTransfers(func(transfer *outgoingTransfer) bool {
		if transfer.chunk == nil {
			return false
		}
		if n.timers.clock > transfer.deadline {
			n.raw.ReportSnapshot(uint64(transfer.to), raft.SnapshotFailure)
		}
		return !n.needsSnapshot(transfer.to)
	})
	for _, transfer := range n.snapshots.outgoing {
		if transfer.chunk != nil && n.timers.clock >= transfer.retryTime {
			n.transmitChunk(transfer)
		}
	}
}

func (n *Node) needsSnapshot(member cluster.NodeID) (isNeeded bool) {
	n.raw.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isNeeded = isNeeded || id == uint64(member) && progress.State == tracker.StateSnapshot
	})
	return isNeeded
}

func (n *Node) closeTransfers(shouldClose func(*outgoingTransfer) bool) {
	n.snapshots.outgoing = slices.DeleteFunc(n.snapshots.outgoing, func(transfer *outgoingTransfer) bool {
		isClosed := shouldClose(transfer)
		if isClosed {
			n.config.Storage.runTask(transfer.view.close, nil)
		}
		return isClosed
	})
}

// cancelTransfers ends the transfers that a change of leadership has made obsolete.
func (n *Node) cancelTransfers() {
	n.closeTransfers(func(*outgoingTransfer) bool { return true })
	if incoming := n.snapshots.incoming; incoming != nil && incoming.id.Term < n.log.state.term {
		n.discardIncoming()
	}
}

func (n *Node) discardIncoming() {
	if incoming := n.snapshots.incoming; incoming != nil {
		n.snapshots.incoming = nil
		n.config.Storage.runTask(func() error { return incoming.store.destroy() }, nil)
	}
}

func (n *Node) handleChunk(peer cluster.NodeID, chunk *protocol.SnapshotChunk) {
	// Heartbeats bring a new leader's term; its chunks are sent again.
	if !n.gate.hasPassed || chunk.Transfer.Term != n.log.state.term {
		return
	}
	if chunk.Applied.Index <= n.log.state.commit {
		n.stepSnapshot(peer, chunk) // Raft only acknowledges it
		if n.snapshots.installCount > 0 {
			n.reportWriting(peer, chunk)
		}
		return
	}
	incoming := n.snapshots.incoming
	if chunk.Number == 0 && (incoming == nil || incoming.id.Serial < chunk.Transfer.Serial) {
		n.discardIncoming()
		incoming = &incomingTransfer{id: chunk.Transfer, state: appliedState{chunk.Applied, chunk.Membership}}
		n.snapshots.incoming = incoming
	}
	switch {
	case incoming == nil || incoming.id != chunk.Transfer:
	case incoming.isWriting:
		n.reportWriting(peer, chunk)
	case chunk.Number == incoming.nextNumber:
		n.writeChunk(peer, incoming, chunk)
	case chunk.Number < incoming.nextNumber:
		n.send(peer, &protocol.AcknowledgeChunk{Transfer: chunk.Transfer, Number: chunk.Number})
	}
}

func (n *Node) reportWriting(peer cluster.NodeID, chunk *protocol.SnapshotChunk) {
	n.send(peer, &protocol.AcknowledgeChunk{Transfer: chunk.Transfer, Number: chunk.Number, IsWriting: true})
}

func (n *Node) writeChunk(peer cluster.NodeID, incoming *incomingTransfer, chunk *protocol.SnapshotChunk) {
	incoming.isWriting = true
	n.config.Storage.runTask(func() (err error) {
		if chunk.Number == 0 {
			if incoming.store, err = n.config.Storage.createStore(); err != nil {
				return err
			}
		}
		if err := writeRows(incoming.store, chunk.Rows); err != nil || !chunk.IsLast {
			return err
		}
		return incoming.store.flush()
	}, func() {
		incoming.isWriting = false
		incoming.nextNumber++
		if !chunk.IsLast {
			n.send(peer, &protocol.AcknowledgeChunk{Transfer: chunk.Transfer, Number: chunk.Number})
		} else if n.snapshots.incoming == incoming {
			// Entries that Raft has already handed out belong to the old store.
			n.handleAllReadies()
			n.stepSnapshot(peer, chunk)
			n.handleAllReadies() // calls beginInstall if Raft accepts the snapshot
			n.discardIncoming()
		}
	})
}

func (n *Node) stepSnapshot(peer cluster.NodeID, chunk *protocol.SnapshotChunk) {
	n.observeLeaderContact(peer, chunk.Transfer.Term)
	n.stepRaft(&raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: new(uint64(peer)), To: new(uint64(n.config.Self)), Term: new(chunk.Transfer.Term),
		Snapshot: buildSnapshot(appliedState{chunk.Applied, chunk.Membership}),
	})
}

// beginInstall returns the store of the snapshot that Raft has accepted. Raft
// applies nothing until its log record is flushed.
func (n *Node) beginInstall() store {
	incoming := n.snapshots.incoming
	n.snapshots.incoming = nil
	n.snapshots.installCount++
	n.applied = incoming.state
	return incoming.store
}

func (n *Node) completeInstall(installed store, index uint64) {
	previous := n.config.Storage.getStore()
	n.config.Storage.switchStore(installed)
	n.config.Storage.runTask(previous.destroy, nil)
	n.config.Storage.truncateLog(index)
	n.snapshots.installCount--
	n.log.checkpointIndex = index
	n.config.Logger.Info("installed a Raft snapshot", "index", index)
	n.recordError(n.config.Application.Restore(n.config.Storage))
}

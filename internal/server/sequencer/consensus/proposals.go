package consensus

import (
	"errors"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// maxProposalBytes bounds the proposals that are accepted and not yet applied.
const maxProposalBytes = 64 << 20

type proposal struct {
	entry      *raftpb.Entry
	attachment any
}

func (p proposal) getSize() int { return len(p.entry.GetData()) + entryOverheadBytes }

func (p proposal) isMembershipChange() bool { return p.entry.GetType() == raftpb.EntryConfChange }

// proposalQueue holds this term's unapplied proposals, oldest first. The first
// submittedCount are in the log, and are its next commands.
type proposalQueue struct {
	proposals      []proposal
	submittedCount int
	byteCount      int
}

func (q *proposalQueue) removeApplied() (attachment any) {
	applied := q.proposals[0]
	q.proposals[0] = proposal{}
	q.proposals = q.proposals[1:]
	q.submittedCount--
	q.byteCount -= applied.getSize()
	return applied.attachment
}

// Propose queues a non-empty command, which the caller must not modify afterwards.
// Accepted commands are applied in order unless the Leadership changes.
func (n *Node) Propose(command []byte, attachment any) error {
	if len(command) == 0 {
		return errors.New("a Raft command must not be empty")
	}
	return n.queueProposal(proposal{&raftpb.Entry{Data: command}, attachment})
}

func (n *Node) queueProposal(added proposal) error {
	if !n.leadership.IsLeading {
		return ErrNotLeader
	}
	return n.proposals.addProposal(added)
}

func (q *proposalQueue) addProposal(added proposal) error {
	if q.byteCount > maxProposalBytes {
		return ErrOverloaded
	}
	q.proposals = append(q.proposals, added)
	q.byteCount += added.getSize()
	return nil
}

// submitProposals hands Raft the queued proposals as one batch. None follows a
// membership change until that is applied, so that no command after it is
// committed by the old voters, whom the gate no longer asks.
func (q *proposalQueue) submitProposals(raw *raft.RawNode, self cluster.NodeID) {
	var entries []*raftpb.Entry
	for index := q.submittedCount; index < len(q.proposals); index++ {
		if index > 0 && q.proposals[index-1].isMembershipChange() {
			break
		}
		entries = append(entries, q.proposals[index].entry)
	}
	if len(entries) == 0 {
		return
	}
	// Raft refuses proposals during a leadership transfer; they stay queued.
	if raw.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(uint64(self)), Entries: entries}) == nil {
		q.submittedCount += len(entries)
	}
}

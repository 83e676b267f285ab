package consensus

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"
)

// maxProposalBytes bounds the proposals that are accepted and not yet applied.
const maxProposalBytes = 64 << 20

type proposal struct {
	entry *raftpb.Entry
	token any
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

func (q *proposalQueue) removeApplied() (token any) {
	applied := q.proposals[0]
	q.proposals[0] = proposal{}
	q.proposals = q.proposals[1:]
	q.submittedCount--
	q.byteCount -= applied.getSize()
	return applied.token
}

// Propose queues a non-empty command, which the caller must not modify afterwards.
// Accepted commands are applied in order unless the Leadership changes.
func (n *Node) Propose(command []byte, token any) error {
	if len(command) == 0 {
		return errors.New("a Raft command must not be empty")
	}
	return n.queueProposal(proposal{&raftpb.Entry{Data: command}, token})
}

func (n *Node) queueProposal(added proposal) error {
	if !n.leadership.IsLeading {
		return ErrNotLeader
	}
	if n.proposals.byteCount > maxProposalBytes {
		return ErrOverloaded
	}
	n.proposals.proposals = append(n.proposals.proposals, added)
	n.proposals.byteCount += added.getSize()
	return nil
}

// submitProposals hands Raft the queued proposals as one batch. None follows a
// membership change until that is applied, so that no command after it is
// committed by the old voters, whom the gate no longer asks.
func (n *Node) submitProposals() {
	queue := &n.proposals
	var entries []*raftpb.Entry
	for index := queue.submittedCount; index < len(queue.proposals); index++ {
		if index > 0 && queue.proposals[index-1].isMembershipChange() {
			break
		}
		entries = append(entries, queue.proposals[index].entry)
	}
	if len(entries) == 0 {
		return
	}
	// Raft refuses proposals during a leadership transfer; they stay queued.
	if n.raw.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(uint64(n.config.Self)), Entries: entries}) == nil {
		queue.submittedCount += len(entries)
	}
}

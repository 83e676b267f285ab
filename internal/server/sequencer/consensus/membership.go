package consensus

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/civet-labs/cutlog/internal/model/cluster"
	"github.com/civet-labs/cutlog/internal/platform/codec"
)

// maxPromotionLag is how many entries a learner may lack when it is promoted.
const maxPromotionLag = 1024

// membershipChange is the context of a raftpb.ConfChange. It carries the whole
// result, so that the gate can read it from an unapplied entry.
type membershipChange struct {
	result  Membership
	command []byte
}

func (m *membershipChange) Code(c *codec.Coder) {
	m.result.Code(c)
	c.Bytes(&m.command)
}

func decodeMembershipChange(entry *raftpb.Entry) (*raftpb.ConfChange, membershipChange, error) {
	confChange, change := new(raftpb.ConfChange), membershipChange{}
	if err := proto.Unmarshal(entry.GetData(), confChange); err != nil {
		return nil, change, err
	}
	err := codec.Decode(confChange.GetContext(), &change)
	change.result.Index = entry.GetIndex()
	return confChange, change, err
}

func buildConfState(membership Membership) *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, voter := range membership.Voters {
		state.Voters = append(state.Voters, uint64(voter))
	}
	for _, learner := range membership.Learners {
		state.Learners = append(state.Learners, uint64(learner))
	}
	return state
}

// ChangeMembership proposes a change, and a command, possibly empty, that is
// applied atomically with it. The caller must never add an ID that was removed.
// A leader that is asked to remove itself hands over and returns ErrNotLeader.
func (n *Node) ChangeMembership(kind ChangeKind, member cluster.NodeID, command []byte, attachment any) error {
	if !n.leadership.IsLeading {
		return ErrNotLeader
	}
	if slices.ContainsFunc(n.proposals.proposals, proposal.isMembershipChange) {
		return ErrChangeInProgress
	}
	changeType, result, err := computeMembership(n.applied.Membership, kind, member)
	switch {
	case err != nil:
		return err
	case kind == PromoteLearner && !n.hasCaughtUp(member):
		return ErrLearnerBehind
	case member == n.config.Self:
		n.transferLeadership()
		return ErrNotLeader
	}
	data, err := proto.Marshal(&raftpb.ConfChange{
		Type: &changeType, NodeId: new(uint64(member)), Context: codec.Append(nil, &membershipChange{result, command}),
	})
	if err != nil {
		return err
	}
	return n.queueProposal(proposal{&raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Data: data}, attachment})
}

func computeMembership(current Membership, kind ChangeKind, member cluster.NodeID) (raftpb.ConfChangeType, Membership, error) {
	isMember := func(id cluster.NodeID) bool { return id == member }
	result := Membership{
		Voters:   slices.DeleteFunc(slices.Clone(current.Voters), isMember),
		Learners: slices.DeleteFunc(slices.Clone(current.Learners), isMember),
	}
	switch {
	case kind == AddLearner && member != 0 && !current.Contains(member):
		result.Learners = append(result.Learners, member)
		slices.Sort(result.Learners)
		return raftpb.ConfChangeAddLearnerNode, result, nil
	case kind == PromoteLearner && slices.Contains(current.Learners, member):
		result.Voters = append(result.Voters, member)
		slices.Sort(result.Voters)
		return raftpb.ConfChangeAddNode, result, nil
	case kind == RemoveMember && current.Contains(member) && len(result.Voters) > 0:
		return raftpb.ConfChangeRemoveNode, result, nil
	}
	return 0, current, fmt.Errorf("%w: node %d, with voters %v and learners %v",
		ErrInvalidMembership, member, current.Voters, current.Learners)
}

func (n *Node) hasCaughtUp(learner cluster.NodeID) (hasCaughtUp bool) {
	n.raw.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == uint64(learner) {
			hasCaughtUp = progress.Match >= n.applied.Membership.Index && progress.Match+maxPromotionLag >= n.log.state.Commit
		}
	})
	return hasCaughtUp && n.timers.isResponsive(learner)
}

func (n *Node) applyMembershipChange(entry *raftpb.Entry) (command []byte, err error) {
	confChange, change, err := decodeMembershipChange(entry)
	if err != nil {
		return nil, err
	}
	n.raw.ApplyConfChange(confChange)
	n.applied.Membership = change.result
	// Flush the commit index, or a restart of the whole group would wait for a removed voter.
	n.appendRecord(nil)
	// Raft does not reconsider a read when its quorum shrinks.
	n.reads.requeueBatch()
	n.config.Logger.Info("Raft membership changed", "voters", change.result.Voters, "learners", change.result.Learners)
	return change.command, nil
}

// listPendingMemberships returns the results of the unapplied membership changes in the log.
func (n *Node) listPendingMemberships() (pending []Membership) {
	entries, err := n.log.listEntries(n.applied.Entry.Index + 1)
	n.recordError(err)
	for _, entry := range entries {
		if entry.GetType() == raftpb.EntryConfChange {
			_, change, err := decodeMembershipChange(entry)
			n.recordError(err)
			pending = append(pending, change.result)
		}
	}
	return pending
}
